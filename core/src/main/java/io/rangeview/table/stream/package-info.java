/**
 * The change stream of a table: the images that apply records for it, and the changes that a replica derives from them. See
 * journal/design/change-stream.md.
 *
 * <p>An image holds a large value only if its change writes or removes it. A reader finds any other in the current row or, through the
 * <i>removal log</i>, in the later image that removed it.
 */
@NullMarked
package io.rangeview.table.stream;

import org.jspecify.annotations.NullMarked;
