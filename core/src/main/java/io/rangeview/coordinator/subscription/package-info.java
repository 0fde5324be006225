/**
 * The coordinator of a subscription to a view partition. It keeps no state between queries: the cursor names the replica and the position of each bucket.
 * See {@code io.rangeview.view.watch} for the protocol.
 */
@NullMarked
package io.rangeview.coordinator.subscription;

import org.jspecify.annotations.NullMarked;
