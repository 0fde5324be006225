package io.rangeview.table.replay;

import io.rangeview.request.Attempt;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ResendHash;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Clients with unequal clocks, and their coordinator. Their writes are delayed, retried and resent. */
final class RandomClients {
    /** Times are multiples of this, which keeps the recording small. */
    static final long TICK_MICROS = 1024;

    private static final long[] CLOCK_OFFSET_TICKS = {0, 0, 256, -2048, 8192, -200_000_000};
    private static final int[] DELAY_TICKS = {0, 0, 0, 0, 0, 1, 1, 4, 4, 16, 64, 768, 6144, 36_864};

    private final LogRecorder recorder;
    private final Random random;
    private final RandomSchema schema;
    private final int writerCount;
    private long sessionId = 1;
    private long sequence;
    private long resendCount;
    private boolean hasFormat1Timestamps;

    RandomClients(LogRecorder recorder, Random random, RandomSchema schema, int writerCount) {
        this.recorder = recorder;
        this.random = random;
        this.schema = schema;
        this.writerCount = writerCount;
    }

    void setFormat1Timestamps(boolean isEnabled) {
        hasFormat1Timestamps = isEnabled;
    }

    long drawDelayMicros() {
        return DELAY_TICKS[random.nextInt(DELAY_TICKS.length)] * TICK_MICROS;
    }

    /** Half of the timestamps repeat, so that ties occur and copies match their originals. */
    long drawExplicitMicros() {
        if (random.nextBoolean()) {
            return recorder.getNowMicros() & -(16_384 * TICK_MICROS);
        }
        return recorder.getNowMicros() + (random.nextInt(5) - 3L) * (random.nextBoolean() ? 4 : 4096) * TICK_MICROS;
    }

    WriteTimestamp drawTimestamp() {
        int writerIndex = random.nextInt(writerCount);
        WriteTimestamp timestamp = switch (random.nextInt(12)) {
            case 0 -> WriteTimestamp.NONE;
            case 1 -> WriteTimestamp.ofExplicit(drawExplicitMicros());
            default -> createDriverTimestamp(writerIndex);
        };
        return hasFormat1Timestamps
                ? new WriteTimestamp(
                        timestamp.source(), timestamp.micros(), timestamp.writerId(), IssueTime.EARLIEST, true)
                : timestamp;
    }

    WriteTimestamp createDriverTimestamp(int writerIndex) {
        long nowMicros = recorder.getNowMicros();
        IssueTime issueTime = switch (random.nextInt(12)) {
            case 0 -> IssueTime.EARLIEST;
            case 1 -> IssueTime.UNKNOWN;
            case 2, 3 -> new IssueTime(nowMicros, 0);
            case 4 -> new IssueTime(nowMicros + 8 * TICK_MICROS, 16_384);
            default -> new IssueTime(nowMicros, 1024);
        };
        long micros = nowMicros + CLOCK_OFFSET_TICKS[writerIndex % CLOCK_OFFSET_TICKS.length] * TICK_MICROS;
        long writerId = 0x0101_0101_0101_0101L * (writerIndex + 1);
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(micros, writerId).withIssueTime(issueTime);
        if (!recorder.hasFormat5()) {
            return timestamp;
        }
        Attempt.Declaration declaration =
                Attempt.Declaration.values()[writerIndex % Attempt.Declaration.values().length];
        Attempt.Confirmation confirmation = random.nextInt(4) == 0
                ? Attempt.Confirmation.values()[random.nextInt(Attempt.Confirmation.values().length)]
                : Attempt.Confirmation.NONE;
        return timestamp.withAttempt(new Attempt(
                writerId, micros, declaration, micros < nowMicros - ClusterClock.TOLERANCE_MICROS, confirmation));
    }

    PartitionWrite createWrite(int route, List<RowOperation> operations, WriteTimestamp timestamp) {
        return new PartitionWrite(
                schema.getTable().id(),
                schema.getVersion(),
                RandomOperations.encodeKey(route),
                operations,
                timestamp,
                random.nextInt(10) != 0);
    }

    /** Returns 0 for most writes, as for a driver that gives each attempt a new timestamp. */
    long drawResendHash(WriteTimestamp timestamp) {
        return timestamp.source() == WriteTimestamp.Source.DRIVER && random.nextInt(3) == 0
                ? createResendHash(timestamp)
                : 0;
    }

    long createResendHash(WriteTimestamp timestamp) {
        return ResendHash.createHash(timestamp.writerId() & 1, timestamp.micros(), ++resendCount);
    }

    /** Sends {@code write}, and sometimes a driver's second attempt, which is planned with the schema of its time. */
    void submitWrite(PartitionWrite write) {
        long resendHash = drawResendHash(write.timestamp());
        sendWrite(createWriteId(resendHash), write);
        if (random.nextInt(resendHash == 0 ? 16 : 4) == 0) {
            recorder.scheduleTask(drawDelayMicros(), () -> {
                WriteTimestamp timestamp = write.timestamp();
                if (resendHash == 0 && timestamp.source() == WriteTimestamp.Source.DRIVER) {
                    timestamp = timestamp.withMicros(timestamp.micros() + TICK_MICROS);
                }
                boolean isReplanned = write.conditions() == null && isValidInSchema(write);
                PartitionWrite attempt = new PartitionWrite(
                        isReplanned ? schema.getTable().id() : write.tableId(),
                        isReplanned ? schema.getVersion() : write.schemaVersion(),
                        write.partitionKey(),
                        write.operations(),
                        timestamp,
                        write.isRefusable());
                sendWrite(
                        createWriteId(resendHash),
                        write.conditions() == null ? attempt : attempt.withConditions(write.conditions()));
            });
        }
    }

    /** The low-water mark lags, so that most retries find their outcome, and some do not. */
    WriteId createWriteId(long resendHash) {
        sequence++;
        return new WriteId(sessionId, sequence, Math.max(0, sequence - 60), resendHash);
    }

    /** Continues as a coordinator that has restarted. */
    void startSession() {
        sessionId++;
        sequence = 0;
    }

    WriteOutcome appendWrite(WriteId id, EncodedWrite write) {
        return recorder.appendEntry(Command.encodeWrite(recorder.getNowMicros(), id, write));
    }

    /** Sends {@code write} after a delay, and again while its refusal is not final. The callback's outcome may be null. */
    void sendRequest(WriteId id, EncodedWrite write, int maxAttemptCount, Consumer<WriteOutcome> callback) {
        recorder.scheduleTask(drawDelayMicros(), () -> {
            WriteOutcome outcome = appendWrite(id, write);
            if (outcome != null && outcome.refusedIndex() != 0 && maxAttemptCount > 1) {
                sendRequest(id, write, maxAttemptCount - 1, callback);
            } else {
                callback.accept(outcome);
            }
        });
    }

    static EncodedWrite encodeWrite(PartitionWrite write) {
        return EncodedWrite.create(write.conditions() == null ? WriteKind.PLAIN : WriteKind.CONDITIONAL, write);
    }

    private void sendWrite(WriteId id, PartitionWrite write) {
        EncodedWrite encodedWrite = encodeWrite(write);
        if (random.nextInt(40) == 0) {
            BitSet laggingViewRanges = BitSet.valueOf(new byte[] {1});
            recorder.appendEntry(Command.encodeWrite(recorder.getNowMicros(), id, encodedWrite, laggingViewRanges));
        }
        sendRequest(id, encodedWrite, 3, _ -> {
            if (random.nextInt(25) == 0) {
                sendRequest(id, encodedWrite, 1, _ -> {});
            }
        });
    }

    private boolean isValidInSchema(PartitionWrite write) {
        return write.operations().stream()
                .allMatch(operation -> operation instanceof RowOperation.Upsert upsert
                        && upsert.assignments().stream().allMatch(assignment -> hasColumn(assignment.columnId()))
                        && upsert.elementUpdates().stream().allMatch(update -> hasColumn(update.columnId())));
    }

    private boolean hasColumn(int columnId) {
        return schema.getTable().findColumn(columnId) != null;
    }
}
