package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp that a client gave a write, and where it came from.
 *
 * <pre>
 * format 1   source (1 byte, 0 to 2), micros (8), writer id (8)
 * format 2   source (1 byte, 3 to 5), micros (8); for a driver also the writer id (8), the issue time minus micros
 *            (zigzag varint) and its uncertainty (varint)
 * format 5   as format 2 with a source of 6 to 8, and then the {@link Attempt}
 * </pre>
 *
 * @param micros for {@link Source#NONE}, 0, or in a part of a logged batch the time at which the batch was logged
 * @param writerId for {@link Source#DRIVER}, a non-zero hash of the driver's {@code CLIENT_ID}, else of its address
 * @param isFormat1 whether release 0.1.0 logged the write. Other replicas may have applied it with that release's rules,
 *     so those rules apply to it
 * @param attempt null if the request had no driver timestamp, or a release up to 0.3.0 logged it
 */
public record WriteTimestamp(
        Source source,
        long micros,
        long writerId,
        IssueTime issueTime,
        boolean isFormat1,
        @Nullable Attempt attempt) implements Encodable {
    /** A write without a timestamp. It takes the leader's time. */
    public static final WriteTimestamp NONE = new WriteTimestamp(Source.NONE, 0, 0);

    private static final Source[] SOURCES = Source.values();
    private static final int FIRST_FORMAT_2_TAG = SOURCES.length;
    private static final int FIRST_FORMAT_5_TAG = 2 * SOURCES.length;

    /** Where a timestamp came from. */
    public enum Source {
        NONE,
        /** The default timestamp of the native protocol. */
        DRIVER,
        /** {@code USING TIMESTAMP}. */
        EXPLICIT
    }

    public WriteTimestamp(Source source, long micros, long writerId, IssueTime issueTime, boolean isFormat1) {
        this(source, micros, writerId, issueTime, isFormat1, null);
    }

    public WriteTimestamp(Source source, long micros, long writerId) {
        this(source, micros, writerId, IssueTime.EARLIEST, false);
    }

    public static WriteTimestamp ofDriver(long micros, long writerId) {
        return new WriteTimestamp(Source.DRIVER, micros, writerId);
    }

    public static WriteTimestamp ofExplicit(long micros) {
        return new WriteTimestamp(Source.EXPLICIT, micros, 0);
    }

    public WriteTimestamp withMicros(long newMicros) {
        return new WriteTimestamp(source, newMicros, writerId, issueTime, isFormat1, attempt);
    }

    public WriteTimestamp withIssueTime(IssueTime newIssueTime) {
        return new WriteTimestamp(source, micros, writerId, newIssueTime, isFormat1, attempt);
    }

    public WriteTimestamp withAttempt(@Nullable Attempt newAttempt) {
        return new WriteTimestamp(source, micros, writerId, issueTime, isFormat1, newAttempt);
    }

    /** Returns whether the client has declared that all attempts of the write, and no other write, have this timestamp. */
    public boolean identifiesWrite() {
        return source == Source.DRIVER && attempt != null && attempt.isMonotonic();
    }

    /** Returns whether the write's driver is {@linkplain Attempt#isBlocking blocking}. */
    public boolean isBlocking() {
        return attempt != null && attempt.isBlocking();
    }

    /** Returns whether a refusal of the write must stop the other attempts with this timestamp. */
    public boolean hasFinalRefusal() {
        return source == Source.DRIVER && attempt != null && (attempt.isMonotonic() || attempt.mayBeSpeculative());
    }

    /**
     * Returns the failure of an attempt that would break its client's order. The attempts of a {@linkplain Attempt#isBlocking blocking}
     * driver share no identity, so no range can exclude or stop the others, and its failure must not be definite.
     *
     * @param subject such as "write" or "batch"
     */
    public RequestException createOrderRefusal(String subject, String cause) {
        return isBlocking()
                ? new RequestException(
                        RequestException.Kind.TIMEOUT,
                        RequestException.Code.EARLIER_ATTEMPT,
                        "This attempt of the " + subject
                                + " was not applied, but a retry or speculative execution may be: " + cause)
                : new RequestException(RequestException.Kind.INVALID, "The " + subject + " was not applied: " + cause);
    }

    /** Returns a positive time that precedes, on every node's clock, the arrival of a write with a driver timestamp, and of its client's later ones. */
    public long getEarliestIssueMicros() {
        if (attempt != null && attempt.earliestMicros() != 0) {
            return attempt.earliestMicros();
        }
        long latestMicros = issueTime.equals(IssueTime.EARLIEST) ? micros : Math.min(micros, issueTime.latestMicros());
        return Math.max(1 + ClusterClock.TOLERANCE_MICROS, latestMicros) - ClusterClock.TOLERANCE_MICROS;
    }

    public @Nullable SessionSequence findSequence() {
        return attempt == null ? null : attempt.sequence();
    }

    /** Returns the timestamp of a statement with {@code USING TIMESTAMP} in a batch that has this one. */
    public WriteTimestamp toExplicit(long explicitMicros) {
        return new WriteTimestamp(Source.EXPLICIT, explicitMicros, 0, IssueTime.EARLIEST, isFormat1);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        int firstTag = isFormat1 ? 0 : attempt == null ? FIRST_FORMAT_2_TAG : FIRST_FORMAT_5_TAG;
        writer.writeByte(firstTag + source.ordinal()).writeLong(micros);
        if (isFormat1) {
            writer.writeLong(writerId);
        } else if (source == Source.DRIVER) {
            long distanceMicros = issueTime.latestMicros() - micros;
            writer.writeLong(writerId).writeVarLong((distanceMicros << 1) ^ (distanceMicros >> (Long.SIZE - 1)));
            writer.writeVarLong(issueTime.uncertaintyMicros());
        }
        if (attempt != null) {
            attempt.writeTo(writer, writerId, micros);
        }
    }

    public static WriteTimestamp readFrom(ByteReader reader) {
        int tag = reader.readByte();
        if (tag < 0 || tag >= FIRST_FORMAT_5_TAG + SOURCES.length) {
            throw new DecodingException("unknown timestamp tag " + tag);
        }
        Source source = SOURCES[tag % SOURCES.length];
        long micros = reader.readLong();
        if (tag < FIRST_FORMAT_2_TAG) {
            return new WriteTimestamp(source, micros, reader.readLong(), IssueTime.EARLIEST, true);
        }
        long writerId = source == Source.DRIVER ? reader.readLong() : 0;
        IssueTime issueTime = source == Source.DRIVER ? readIssueTime(reader, micros) : IssueTime.EARLIEST;
        Attempt attempt = tag < FIRST_FORMAT_5_TAG ? null : Attempt.readFrom(reader, writerId, micros);
        return new WriteTimestamp(source, micros, writerId, issueTime, false, attempt);
    }

    private static IssueTime readIssueTime(ByteReader reader, long micros) {
        long zigzag = reader.readVarLong();
        return new IssueTime(micros + ((zigzag >>> 1) ^ -(zigzag & 1)), reader.readVarInt());
    }
}
