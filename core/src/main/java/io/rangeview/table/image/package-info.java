/**
 * The image logs of a base range. Apply appends opaque <i>images</i> to them, in the same store write as the rows. See
 * journal/design/change-stream.md.
 *
 * <p>All replicas give an image the same position and payload, but divide the images into records and trim them by themselves. Each
 * record names the position of the image before its first, so a reader detects every gap. A log always has a record: an empty one marks
 * its start, and replaces its last one when that is trimmed.
 */
@NullMarked
package io.rangeview.table.image;

import org.jspecify.annotations.NullMarked;
