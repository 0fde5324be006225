/**
 * Files that are read and written in aligned blocks, past the page cache, and the {@link io.rangeview.storage.io.BlockReader}s that queue
 * their reads. See journal/design/block-reads.md.
 */
@NullMarked
package io.rangeview.storage.io;

import org.jspecify.annotations.NullMarked;
