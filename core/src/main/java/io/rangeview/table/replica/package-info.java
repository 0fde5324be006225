/** Base replicas on one shard: proposing, applying, chain verification and snapshots. */
@NullMarked
package io.rangeview.table.replica;

import org.jspecify.annotations.NullMarked;
