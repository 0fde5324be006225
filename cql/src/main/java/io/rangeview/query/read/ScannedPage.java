package io.rangeview.query.read;

import org.jspecify.annotations.Nullable;

/**
 * The rows of one page, whose memory is still reserved.
 *
 * @param end the position of the next page, or null after the last
 */
record ScannedPage(
        PageBuilder rows,
        @Nullable ScanPosition end,
        PartitionProgress partition,
        @Nullable PageCursor cursor) {

    ScannedPage withCursor(PageCursor newCursor) {
        return new ScannedPage(rows, end, partition, newCursor);
    }
}
