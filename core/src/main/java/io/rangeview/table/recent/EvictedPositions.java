package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.SessionSequence;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.row.Hashes;
import java.util.List;

/** Bounds on the {@link LogPosition}s of the writes that {@link RecentWrites} has evicted. They never expire. */
public final class EvictedPositions implements Encodable {
    private final KeyedMaxima conditionMicrosByPartition = new KeyedMaxima();
    private final KeyedMaxima foreignMicrosByWriterAndPartition = new KeyedMaxima();
    private final KeyedMaxima finalTimestampsByWriterAndPartition = new KeyedMaxima();
    private final KeyedMaxima numbersBySession = new KeyedMaxima();

    void addWrite(RecentWrite write, LogPosition position, long nowMicros) {
        if (write.hasConditions()) {
            conditionMicrosByPartition.addMicros(write.partitionHash(), position.applyMicros(), nowMicros);
        }
        addForeignTime(write.writerId(), write.partitionHash(), position.foreignMicros(), nowMicros);
        if (position.hasFlag(LogPosition.IS_CONDITIONAL | LogPosition.IS_REFUSED)) {
            finalTimestampsByWriterAndPartition.addMicros(computeKey(write), write.timestampMicros(), nowMicros);
        }
        SessionSequence sequence = position.sequence();
        if (sequence != null) {
            numbersBySession.addMicros(sequence.sessionId(), sequence.number(), nowMicros);
        }
    }

    void addForeignTime(long writerId, long partitionHash, long foreignMicros, long nowMicros) {
        if (writerId != 0 && foreignMicros != 0) {
            foreignMicrosByWriterAndPartition.addMicros(computeKey(writerId, partitionHash), foreignMicros, nowMicros);
        }
    }

    /** Returns the time of the last condition in the partition of {@code write}, or 0. */
    public long getConditionMicros(RecentWrite write) {
        return conditionMicrosByPartition.getMaxMicros(write.partitionHash());
    }

    /** Returns the highest {@link LogPosition#foreignMicros} among the writes with the writer and partition of {@code write}. */
    public long getForeignMicros(RecentWrite write) {
        return foreignMicrosByWriterAndPartition.getMaxMicros(computeKey(write));
    }

    /** Returns false only if no attempt of {@code write} was refused, or has tested conditions. */
    public boolean mayHaveFinalAttempt(RecentWrite write) {
        return finalTimestampsByWriterAndPartition.getMaxMicros(computeKey(write)) >= write.timestampMicros();
    }

    public boolean mayHaveSuccessor(SessionSequence sequence) {
        return numbersBySession.getMaxMicros(sequence.sessionId()) > sequence.number();
    }

    boolean isEmpty() {
        return listMaxima().stream().allMatch(KeyedMaxima::isEmpty);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        listMaxima().forEach(maxima -> maxima.writeTo(writer));
    }

    void readPositions(ByteReader reader) {
        listMaxima().forEach(maxima -> maxima.readMaxima(reader));
    }

    private List<KeyedMaxima> listMaxima() {
        return List.of(
                conditionMicrosByPartition,
                foreignMicrosByWriterAndPartition,
                finalTimestampsByWriterAndPartition,
                numbersBySession);
    }

    private static long computeKey(RecentWrite write) {
        return computeKey(write.writerId(), write.partitionHash());
    }

    private static long computeKey(long writerId, long partitionHash) {
        return Hashes.combine(writerId, partitionHash);
    }
}
