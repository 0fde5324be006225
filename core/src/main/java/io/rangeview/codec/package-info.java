/** Binary and JSON encoding primitives. */
@NullMarked
package io.rangeview.codec;

import org.jspecify.annotations.NullMarked;
