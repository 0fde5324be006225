/** The Raft consensus algorithm as a deterministic state machine without threads, clocks or I/O. */
@NullMarked
package io.rangeview.raft;

import org.jspecify.annotations.NullMarked;
