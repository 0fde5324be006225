package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.ScratchBuffer;
import io.rangeview.schema.RowKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a base row, as the argument of {@link ViewFunction}s. It holds the latest view record, because views
 * that select the same columns differ only in their keys, and can share one record and its hash. Not thread-safe.
 */
public final class ViewInput {
    final byte[] baseKey;
    final BaseRow row;
    final ValueLoader loader;
    final @Nullable ScratchBuffer keyBuffer;
    private final @Nullable ScratchBuffer recordBuffer;

    /** Null unless other views with its selection have the latest record too. */
    private @Nullable ViewPlan sharingPlan;

    private @Nullable ByteWriter record;
    private boolean hasLargeCell;
    private boolean isHashed;
    private long recordHash;

    ViewInput(byte[] baseKey, BaseRow row, ValueLoader loader) {
        this.baseKey = baseKey;
        this.row = row;
        this.loader = loader;
        this.keyBuffer = null;
        this.recordBuffer = null;
    }

    /** Creates an input whose records are valid until {@code scratch} serves the same version of another row. */
    public ViewInput(byte[] baseKey, BaseRow row, ValueLoader loader, RowScratch scratch, boolean isOldVersion) {
        this.baseKey = baseKey;
        this.row = row;
        this.loader = loader;
        this.keyBuffer = scratch.getBuffer();
        this.recordBuffer = scratch.getViewBuffer(isOldVersion);
    }

    /** Makes {@code slice} refer to the record of the last {@link ViewFunction#deriveRecord}, and returns it. */
    public ByteSlice getRecord(ByteSlice slice) {
        return slice.setBytes(getWriter().getArray(), 0, getWriter().getLength());
    }

    /** Returns whether that record has a large cell. */
    public boolean hasLargeCell() {
        return hasLargeCell;
    }

    public List<Cell> listLargeCells() {
        return hasLargeCell ? ViewRow.listLargeCells(getWriter().getArray()) : List.of();
    }

    /** Returns the hash of that record, for {@link Hashes#hashRow(long, long)}. */
    public long computeRecordHash() {
        if (!isHashed) {
            recordHash = Hashes.hashBytes(getWriter().getArray(), 0, getWriter().getLength());
            isHashed = true;
        }
        return recordHash;
    }

    public boolean hasRecordOf(ViewInput other) {
        return computeRecordHash() == other.computeRecordHash()
                && getRecord(new ByteSlice()).compareBytes(other.getRecord(new ByteSlice())) == 0;
    }

    /** Returns the view row with that record, which stays valid. */
    public ViewRow copyRow(byte[] viewKey) {
        return new ViewRow(
                viewKey,
                recordBuffer == null ? getWriter().finishArray() : getWriter().toByteArray());
    }

    boolean hasRecordFor(ViewPlan plan) {
        return sharingPlan != null && plan.hasSelectionOf(sharingPlan);
    }

    void encodeRecord(ViewPlan plan, @Nullable RowExpiry expiry) {
        hasLargeCell = plan.writeRecord(row.cells(), expiry, RowKeys.getToken(baseKey), startRecord());
        // The expiry of a view row also depends on the view's key and filters.
        sharingPlan = row.expiry() == null ? plan : null;
    }

    /** Returns the empty writer of a record that has no large cell, and that no other view shares. */
    ByteWriter startRecord() {
        record = recordBuffer == null ? new ByteWriter(0) : recordBuffer.createWriter();
        sharingPlan = null;
        hasLargeCell = false;
        isHashed = false;
        return record;
    }

    private ByteWriter getWriter() {
        return requireNonNull(record);
    }
}
