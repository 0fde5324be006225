package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A view replica's result that {@linkplain ReadResult#hasBaseReferences has base references}, while the coordinator resolves
 * them. Not thread-safe.
 *
 * <p>The final result covers the keys up to the first unresolved row, and has at most the request's {@code rowLimit}, which the
 * replica's result may exceed. A row that was replaced by a newer one moves to its new key if the result covers that, and is left
 * out otherwise. So the result may be short or empty and still have remaining keys.
 *
 * <p>The other reads of a retained snapshot cannot find such a row at its new key. So with one, a row that leaves the result but not
 * its partition fails the read. In a cut, any row with a new key does.
 */
public final class ReferencingResult {
    private static final String KEY_CHANGE_MESSAGE =
            "A row's view key and referenced value have changed since the view snapshot of this page; retry the read";

    private final ReadRequest request;
    private final ReadResult result;
    private final List<ReferencingRow> rows = new ArrayList<>();

    public ReferencingResult(Table baseTable, ReadRequest request, ReadResult result) {
        this.request = request;
        this.result = result;
        ByteReader reader = new ByteReader(result.rows());
        while (reader.hasRemaining()) {
            rows.add(new ReferencingRow(baseTable, request, reader));
        }
    }

    /** Returns the stored keys in the {@code rows} of a replica's result. */
    public static List<byte[]> listKeys(byte[] rows) {
        List<byte[]> keys = new ArrayList<>();
        visitRecords(rows, (key, _) -> keys.add(key));
        return keys;
    }

    /** Returns the size of all values that the {@code rows} of a replica's result reference, including unselected ones. */
    public static long countReferencedBytes(byte[] rows) {
        List<Cell> cells = new ArrayList<>();
        visitRecords(rows, (_, record) -> cells.addAll(CellSection.read(new ByteReader(record))));
        return cells.stream()
                .filter(Cell::isBaseReference)
                .mapToLong(Cell::getValueLength)
                .sum();
    }

    private static void visitRecords(byte[] rows, BiConsumer<byte[], byte[]> visitor) {
        ByteReader reader = new ByteReader(rows);
        while (reader.hasRemaining()) {
            visitor.accept(reader.readBytes(), reader.readBytes());
            reader.readVarLong();
        }
    }

    public List<ReferencingRow> getRows() {
        return rows;
    }

    /** Returns the next rows that need their current base row. There are none once those fill a result. */
    public List<ReferencingRow> listUnresolvedRows(int maxCount) {
        long byteCount =
                rows.stream().mapToLong(ReferencingRow::getCurrentRowBytes).sum();
        if (byteCount >= RowReader.MAX_RESULT_BYTES / request.bucketCount()) {
            return List.of();
        }
        return rows.stream().filter(row -> !row.isResolved()).limit(maxCount).toList();
    }

    /** Returns the view read whose keys the current version of {@code row} is tested against. */
    public ReadRequest createCurrentRowRead(ReferencingRow row) {
        if (request.retention() == SnapshotRetention.CUT) {
            return request.withKeys(RowKeys.getTokenKeyRange(request.tableId(), Long.MIN_VALUE, Long.MAX_VALUE));
        }
        long token = RowKeys.getToken(row.getKey());
        return result.snapshotIds().isEmpty()
                ? request
                : request.withKeys(RowKeys.getTokenKeyRange(request.tableId(), token, token));
    }

    public boolean isResolved() {
        return rows.stream().allMatch(ReferencingRow::isResolved);
    }

    /** Returns the result in the form that a view with copies gives. */
    public ReadResult buildResult() {
        KeyRange remainingKeys = result.remainingKeys();
        List<ProjectedRow> projectedRows = new ArrayList<>(rows.size());
        List<ReadResult.KeyChange> keyChanges = new ArrayList<>();
        for (ReferencingRow row : rows) {
            if (!row.isResolved()) {
                remainingKeys = request.getKeysFrom(row.getKey());
                break;
            }
            ProjectedRow projectedRow = row.projectRow();
            if (projectedRow != null) {
                projectedRows.add(projectedRow);
                if (!Arrays.equals(row.getKey(), projectedRow.key())) {
                    keyChanges.add(new ReadResult.KeyChange(row.getKey(), projectedRow.key()));
                }
            }
        }
        if (request.retention() == SnapshotRetention.CUT && !keyChanges.isEmpty()) {
            throw createKeyChangeFailure();
        }
        if (!result.snapshotIds().isEmpty()) {
            checkRowsAreCovered(projectedRows, remainingKeys);
        }
        return encodeResult(projectedRows, remainingKeys)
                .withSnapshotIds(result.snapshotIds())
                .withKeyChanges(keyChanges);
    }

    /** Fails a read that continues with {@code unreadKeys} if one of {@code changes} has entered or left those. */
    public static void checkKeyChanges(List<ReadResult.KeyChange> changes, KeyRange unreadKeys) {
        for (ReadResult.KeyChange change : changes) {
            if (change.crossesBoundaryOf(unreadKeys)) {
                throw createKeyChangeFailure();
            }
        }
    }

    /** Returns whether {@code failure} would repeat in the same snapshot because a row has a new key and referenced value. */
    public static boolean isKeyChangeFailure(Throwable failure) {
        return RequestException.hasCode(failure, RequestException.Code.REFERENCE_KEY_CHANGED);
    }

    /** Returns the failure for a row whose new key belongs to another read of the retained snapshot than its old key. */
    private static RequestException createKeyChangeFailure() {
        return new RequestException(
                RequestException.Kind.UNAVAILABLE, RequestException.Code.REFERENCE_KEY_CHANGED, KEY_CHANGE_MESSAGE);
    }

    private void checkRowsAreCovered(List<ProjectedRow> projectedRows, @Nullable KeyRange remainingKeys) {
        for (ProjectedRow row : projectedRows) {
            if (!request.keys().contains(row.key()) || (remainingKeys != null && remainingKeys.contains(row.key()))) {
                throw createKeyChangeFailure();
            }
        }
    }

    private ReadResult encodeResult(List<ProjectedRow> projectedRows, @Nullable KeyRange remainingKeys) {
        Comparator<ProjectedRow> order = Comparator.comparing(ProjectedRow::key, Arrays::compareUnsigned);
        List<ProjectedRow> coveredRows = projectedRows.stream()
                .filter(row -> remainingKeys == null || !remainingKeys.contains(row.key()))
                .sorted(request.isReversed() ? order.reversed() : order)
                .toList();
        if (coveredRows.size() > request.rowLimit()) {
            byte[] nextKey = coveredRows.get(request.rowLimit()).key();
            return createResult(coveredRows.subList(0, request.rowLimit()), request.getKeysFrom(nextKey));
        }
        return createResult(coveredRows, remainingKeys);
    }

    private ReadResult createResult(List<ProjectedRow> coveredRows, @Nullable KeyRange remainingKeys) {
        byte[] encodedRows = ProjectedRow.encodeRows(coveredRows, request.bucketCount() > 1);
        return new ReadResult(coveredRows.size(), encodedRows, remainingKeys, result.warnings());
    }
}
