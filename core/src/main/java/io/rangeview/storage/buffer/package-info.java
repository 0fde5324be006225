/** The sorted write buffer on the heap, in front of RocksDB. */
@NullMarked
package io.rangeview.storage.buffer;

import org.jspecify.annotations.NullMarked;
