package io.rangeview.query.read;

import io.rangeview.coordinator.Database;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads of one {@link RangeScanner}, and protects the snapshots in which its page starts and ends from their release. The
 * former must outlast a failed page, which the client may repeat.
 */
final class PageSnapshots {

    private final Database database;
    private Function<ReadRequest, CompletableFuture<ReadResult>> reader;
    private final List<SnapshotId> startIds;
    private final SnapshotRetention startRetention;
    private final Function<ReadRequest, SnapshotRetention> retentionRule;
    private @Nullable KeyRange startTokenKeys;
    private volatile List<SnapshotId> endIds = List.of();

    /** Creates the snapshots of a page that shares none with other pages. */
    PageSnapshots(Database database) {
        this(database, List.of(), SnapshotRetention.NEVER, ReadRequest::retention);
    }

    /** As {@link #PageSnapshots(Database)}, with a {@code reader} that passes each read to {@code database}. */
    PageSnapshots(Database database, Function<ReadRequest, CompletableFuture<ReadResult>> reader) {
        this(database);
        this.reader = reader;
    }

    /**
     * @param startIds the snapshots that the first read names, or empty
     * @param startRetention the retention of that read if it names any
     * @param retentionRule gives the retention of any other read
     */
    PageSnapshots(
            Database database,
            List<SnapshotId> startIds,
            SnapshotRetention startRetention,
            Function<ReadRequest, SnapshotRetention> retentionRule) {
        this.database = database;
        this.reader = database::read;
        this.startIds = startIds;
        this.startRetention = startRetention;
        this.retentionRule = retentionRule;
    }

    CompletableFuture<ReadResult> readRows(ReadRequest request) {
        if (!startIds.isEmpty() && startTokenKeys == null) {
            long token = RowKeys.getToken(request.keys().start());
            startTokenKeys = RowKeys.getTokenKeyRange(request.tableId(), token, token);
            return readUpTo(startTokenKeys.end(), request.withSnapshots(startRetention, startIds));
        }

        SnapshotRetention retention = retentionRule.apply(request);
        ReadRequest read =
                retention == request.retention() ? request : request.withSnapshots(retention, request.snapshotIds());

        return startTokenKeys != null && startTokenKeys.contains(read.keys().start())
                ? readUpTo(startTokenKeys.end(), read)
                : reader.apply(read);
    }

    void releaseSnapshots(List<SnapshotId> ids) {
        if (!ids.isEmpty()) {
            database.releaseSnapshots(ids.stream()
                    .filter(id -> !startIds.contains(id) && !endIds.contains(id))
                    .toList());
        }
    }

    /** Takes the snapshots of a scan that stops before its last key. */
    void retainForNextPage(List<SnapshotId> ids) {
        if (startRetention != SnapshotRetention.NEVER) {
            endIds = ids;
        }
    }

    /** The caller releases these, unless its paging state names them. */
    List<SnapshotId> getEndIds() {
        return endIds;
    }

    /** Ends the result at {@code endKey}, so that a scan reads no later partition from the snapshot of an earlier page. */
    private CompletableFuture<ReadResult> readUpTo(byte[] endKey, ReadRequest request) {
        KeyRange keys = request.keys();
        if (!keys.contains(endKey)) {
            return reader.apply(request);
        }
        return reader.apply(request.withKeys(keys.withEnd(endKey))).thenApply(result -> {
            KeyRange remainingKeys = result.remainingKeys();
            return result.withRemainingKeys(keys.withStart(remainingKeys == null ? endKey : remainingKeys.start()));
        });
    }
}
