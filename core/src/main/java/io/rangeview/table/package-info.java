/** The reads and writes that a table accepts. */
@NullMarked
package io.rangeview.table;

import org.jspecify.annotations.NullMarked;
