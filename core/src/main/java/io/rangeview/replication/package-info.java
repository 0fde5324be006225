/** Runs many Raft groups on one event loop, with one shared log and one connection per peer. */
@NullMarked
package io.rangeview.replication;

import org.jspecify.annotations.NullMarked;
