/** The write-ahead log that all Raft groups of a node share. */
@NullMarked
package io.rangeview.storage.log;

import org.jspecify.annotations.NullMarked;
