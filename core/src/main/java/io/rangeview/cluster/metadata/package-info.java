/** The metadata Raft group: its state machine, its file, and the protocol by which nodes join and submit commands. */
@NullMarked
package io.rangeview.cluster.metadata;

import org.jspecify.annotations.NullMarked;
