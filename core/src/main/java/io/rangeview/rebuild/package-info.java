/** View builds and rebuilds from the base table. */
@NullMarked
package io.rangeview.rebuild;

import org.jspecify.annotations.NullMarked;
