/** Compares the answers of a server with the record of the writes. */
@NullMarked
package io.rangeview.bench.checker;

import org.jspecify.annotations.NullMarked;
