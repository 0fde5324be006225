/** Segment generations, by which a segment is cleared without a scan. */
@NullMarked
package io.rangeview.view.segment;

import org.jspecify.annotations.NullMarked;
