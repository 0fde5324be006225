/** The stored form of base and view rows, and the function that derives one from the other. */
@NullMarked
package io.rangeview.table.row;

import org.jspecify.annotations.NullMarked;
