/** The store on RocksDB. */
@NullMarked
package io.rangeview.storage.rocks;

import org.jspecify.annotations.NullMarked;
