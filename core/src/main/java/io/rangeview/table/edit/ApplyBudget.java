package io.rangeview.table.edit;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory that the current log entry holds, by the estimates of {@link MemoryCosts}. A charge depends only on the entry
 * and the rows, so all replicas refuse the same writes and end a step at the same row.
 *
 * <p>A write is refused at {@link #MAX_WRITE_BYTES}, before it has changed anything. Work that cannot be refused ends its
 * step at {@link #MAX_STEP_BYTES}. View deltas have their own bound, {@link AppliedBatch#MAX_DELTA_BYTES}.
 */
public final class ApplyBudget {
    /** Fits the smallest heap, on which only one entry at a time exceeds {@link #LARGE_ENTRY_BYTES}. */
    public static final long MAX_WRITE_BYTES = 80 << 20;

    public static final long MAX_STEP_BYTES = 16 << 20;
    public static final long LARGE_ENTRY_BYTES = 4 << 20;

    /** Other writes may have grown the rows of a logged part since its check. Beyond this, the part waits. */
    private static final long MAX_LOGGED_PART_BYTES = 100 << 20;

    /** The heap is less than half of {@code memory}, and must hold the other accounts too. */
    private static final long MEMORY_PER_CHARGED_BYTE = 8;

    private static final Logger LOGGER = LoggerFactory.getLogger(ApplyBudget.class);

    private final LongConsumer permitAcquirer;
    private EntryFormat format = EntryFormat.CURRENT;
    private @Nullable BaseTable limitedTable;
    private long limitBytes;
    private long usedBytes;
    private long writeBytes;
    private long warningBytes = MAX_LOGGED_PART_BYTES;

    /** {@code permitAcquirer} blocks until the entry may exceed {@link #LARGE_ENTRY_BYTES}. It is called repeatedly, with the entry's size. */
    public ApplyBudget(LongConsumer permitAcquirer) {
        this.permitAcquirer = permitAcquirer;
    }

    public void startEntry(EntryFormat entryFormat) {
        format = entryFormat;
        limitedTable = null;
        usedBytes = 0;
        writeBytes = 0;
    }

    EntryFormat getEntryFormat() {
        return format;
    }

    /** Returns false for an entry of an earlier format, which a replica with more memory may have applied in full. */
    public boolean hasLimits() {
        return format.isAtLeast(EntryFormat.FORMAT_4);
    }

    /**
     * Makes later charges refuse {@code write}. A single delete is exempt, so that every stored row can be deleted, and so is
     * a committed part that cannot be divided, or a logged part of one operation. The limits of a row and of a step bound those.
     */
    public void limitWrite(BaseTable table, PartitionWrite write, WriteKind kind) {
        boolean isExempt = write.operations().size() == 1
                && (kind.isBatchPart()
                        || !(MemoryCosts.unwrapOperation(write.operations().getFirst())
                                instanceof RowOperation.Upsert));
        limitedTable = hasLimits() && !isExempt && kind != WriteKind.COMMITTED_PART ? table : null;
        limitBytes = kind.isBatchPart() ? MAX_LOGGED_PART_BYTES : MAX_WRITE_BYTES;
        writeBytes = MemoryCosts.estimateWrite(table, write);
        chargeBytes(writeBytes);
    }

    /** Releases the charge for the write's values, because the rows that hold them are charged as they are recorded. */
    public void releaseWriteBytes() {
        releaseBytes(writeBytes);
        writeBytes = 0;
    }

    /** @throws RequestException if the write that {@link #limitWrite} got exceeds its limit */
    public void chargeBytes(long byteCount) {
        usedBytes += byteCount;
        if (limitedTable != null && usedBytes > limitBytes) {
            throw limitedTable.createRefusal(
                    RequestException.Kind.INVALID,
                    "the memory in bytes to apply it would be at least " + usedBytes + ", and the limit is "
                            + limitBytes + ". Change fewer rows or elements in one statement");
        }
        if (usedBytes > warningBytes && !format.isAtLeast(EntryFormat.FORMAT_7)) {
            warningBytes = usedBytes + usedBytes / 2;
            LOGGER.warn(
                    "A log entry of a feature version before 7 needs at least {} MiB. If this node exits with OutOfMemoryError, keep its log and start it once with memory of at least {}m. See \"All replicas run out of memory\" in docs/operations.md",
                    usedBytes >> 20,
                    (MEMORY_PER_CHARGED_BYTE * warningBytes) >> 20);
        }
        reserveUnchargedBytes(0);
    }

    public void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    /** Announces memory that must not decide an outcome, because it is transient or depends on the entry's batch. */
    public void reserveUnchargedBytes(long byteCount) {
        if (usedBytes + byteCount > LARGE_ENTRY_BYTES) {
            permitAcquirer.accept(usedBytes + byteCount);
        }
    }

    /** Returns the charge of {@link #limitWrite}, until it is released. */
    public long getWriteBytes() {
        return writeBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns whether a step that needs {@code byteCount} of memory must take no further row. */
    public boolean isStepFull(long byteCount) {
        return hasLimits() && byteCount >= MAX_STEP_BYTES;
    }
}
