/**
 * The {@link io.rangeview.storage.DiskTier} on RocksDB and blob files. {@link io.rangeview.storage.tier.RocksTier} describes when its
 * snapshots change. See journal/design/disk-tiers.md.
 */
@NullMarked
package io.rangeview.storage.tier;

import org.jspecify.annotations.NullMarked;
