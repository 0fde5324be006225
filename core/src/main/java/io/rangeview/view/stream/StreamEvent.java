package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One element of a {@link SubscriberMessage}. A feed is live from its {@link Live} event until its {@link Rejection}, in the
 * order of the live lane, and {@link Proof} and {@link Cursors} speak of the feeds that are live at their position in that lane.
 */
public sealed interface StreamEvent extends Encodable {
    int FRAME_TAG = 0;
    int QUEUED_TAG = 1;
    int LIVE_TAG = 2;
    int REJECTION_TAG = 3;
    int CURSORS_TAG = 4;
    int PROOF_TAG = 5;
    int START_TAG = 6;
    int INDEXED_FRAME_TAG = 7;
    int PARTIAL_PROOF_TAG = 8;

    /** The estimated memory of an event or mutation, without its keys and values. */
    int OVERHEAD_BYTES = 96;

    /** Returns the credit that the event uses. */
    default long getByteCount() {
        return OVERHEAD_BYTES;
    }

    /**
     * Moves a feed's segments from {@code fromCursor} to {@code position}.
     *
     * @param writeTimeMicros for a live frame, the cluster time of the first write of its oldest batch; otherwise 0. It only measures lag
     * @param logIndexes for a live frame of feature version 7, the log index of each mutation; otherwise empty
     */
    record Frame(
            int feedNumber,
            FrameKind kind,
            long fromCursor,
            FeedPosition position,
            long writeTimeMicros,
            FrameRows mutations,
            List<Long> logIndexes)
            implements StreamEvent {
        private static final FrameKind[] KINDS = FrameKind.values();

        public Frame(
                int feedNumber,
                FrameKind kind,
                long fromCursor,
                FeedPosition position,
                long writeTimeMicros,
                List<RowMutation> mutations) {
            this(
                    feedNumber,
                    kind,
                    fromCursor,
                    position,
                    writeTimeMicros,
                    FrameRows.wrapMutations(mutations),
                    List.of());
        }

        @Override
        public long getByteCount() {
            return mutations.getRowBytes() + OVERHEAD_BYTES * (mutations.getRowCount() + 1L);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            if (kind != FrameKind.LIVE) {
                // Doubling would take three times the size of a large row. The margin is for the headers of its cells.
                writer.ensureCapacity(Math.toIntExact(getByteCount() * 65 / 64));
            }
            position.writeTo(writer.writeByte(logIndexes.isEmpty() ? FRAME_TAG : INDEXED_FRAME_TAG)
                    .writeVarLong(feedNumber)
                    .writeEnum(kind)
                    .writeVarLong(fromCursor));
            mutations.writeRows(writer.writeLong(writeTimeMicros));
            for (int index = 0; index < logIndexes.size(); index++) {
                writer.writeVarLong(position.cursor() - logIndexes.get(index));
            }
        }

        private static Frame decodeFrame(ByteReader reader, boolean hasLogIndexes) {
            int feedNumber = reader.readVarInt();
            FrameKind kind = reader.readEnum(KINDS);
            long fromCursor = reader.readVarLong();
            FeedPosition position = FeedPosition.readFrom(reader);
            long writeTimeMicros = reader.readLong();
            FrameRows mutations = FrameRows.readRows(reader);
            List<Long> logIndexes = hasLogIndexes ? new ArrayList<>(mutations.getRowCount()) : List.of();
            while (hasLogIndexes && logIndexes.size() < mutations.getRowCount()) {
                logIndexes.add(position.cursor() - reader.readVarLong());
            }
            return new Frame(feedNumber, kind, fromCursor, position, writeTimeMicros, mutations, logIndexes);
        }
    }

    /** The source has accepted the feed, which waits for a copy or a catch-up. */
    record Queued(int feedNumber) implements StreamEvent {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(QUEUED_TAG).writeVarLong(feedNumber);
        }
    }

    /** Gives a feed that has joined without a position the one from which its frames continue. */
    record Start(int feedNumber, FeedPosition position) implements StreamEvent {
        @Override
        public void writeTo(ByteWriter writer) {
            position.writeTo(writer.writeByte(START_TAG).writeVarLong(feedNumber));
        }
    }

    /** The feed has had every delta that the source has released, and gets each later one. */
    record Live(int feedNumber) implements StreamEvent {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(LIVE_TAG).writeVarLong(feedNumber);
        }
    }

    /** The source has ended the feed. */
    record Rejection(int feedNumber, RejectionCause cause) implements StreamEvent {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REJECTION_TAG).writeVarLong(feedNumber).writeEnum(cause);
        }
    }

    /** Advances the live feeds of some base ranges over indexes that change none of their rows. */
    record Cursors(List<RangeCursor> cursors) implements StreamEvent {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CURSORS_TAG).writeList(cursors, RangeCursor::writeTo);
        }
    }

    /** An index of a base range's log, and the delta chain there. */
    record RangeCursor(int baseRange, long index, long chain) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(baseRange).writeVarLong(index).writeLong(chain);
        }

        static RangeCursor readFrom(ByteReader reader) {
            return new RangeCursor(reader.readVarInt(), reader.readVarLong(), reader.readLong());
        }
    }

    /**
     * Every live feed that is not excepted has had all writes that were acknowledged before {@code stamp} (invariant I13). The
     * same stamp comes again when more ranges have been confirmed, possibly after a later stamp.
     *
     * @param exceptedBaseRanges have not confirmed their freshness
     * @param exceptedViewIds were altered after the stamp's schema version, so the subscriber may pass reads with outdated plans, or
     *     wait for a transaction
     * @param leaderlessBaseRanges have no leader that the source knows, so the age of their proofs is not lag
     */
    record Proof(
            ProbeStamp stamp, BitSet exceptedBaseRanges, List<Integer> exceptedViewIds, BitSet leaderlessBaseRanges)
            implements StreamEvent {
        public boolean hasExceptions() {
            return !exceptedBaseRanges.isEmpty() || !exceptedViewIds.isEmpty();
        }

        public boolean isExcepted(int viewId, int baseRange) {
            return exceptedBaseRanges.get(baseRange) || exceptedViewIds.contains(viewId);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            stamp.writeTo(writer.writeByte(PROOF_TAG));
            writer.writeBytes(exceptedBaseRanges.toByteArray());
            writer.writeList(exceptedViewIds, (viewId, output) -> output.writeVarLong(viewId));
            writer.writeBytes(leaderlessBaseRanges.toByteArray());
        }
    }

    /**
     * As {@link Proof}, for the live feeds of {@code baseRanges}, which may still lack parts of logged batches that were prepared before {@code stamp}.
     * Such a batch is not acknowledged yet, so this satisfies {@code max_staleness}. It follows a proof with the same stamp, and needs feature version 8.
     *
     * @param hasParts whether the feeds do have those parts, so that it also satisfies {@code SERIAL} reads. Their source is then a fenced survivor, which proves no expiry
     */
    record PartialProof(ProbeStamp stamp, BitSet baseRanges, List<Integer> exceptedViewIds, boolean hasParts)
            implements StreamEvent {
        @Override
        public void writeTo(ByteWriter writer) {
            stamp.writeTo(writer.writeByte(PARTIAL_PROOF_TAG));
            writer.writeBytes(baseRanges.toByteArray());
            writer.writeList(exceptedViewIds, (viewId, output) -> output.writeVarLong(viewId));
            writer.writeBoolean(hasParts);
        }
    }

    static StreamEvent readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case FRAME_TAG, INDEXED_FRAME_TAG -> Frame.decodeFrame(reader, tag == INDEXED_FRAME_TAG);
            case QUEUED_TAG -> new Queued(reader.readVarInt());
            case START_TAG -> new Start(reader.readVarInt(), FeedPosition.readFrom(reader));
            case LIVE_TAG -> new Live(reader.readVarInt());
            case REJECTION_TAG -> new Rejection(reader.readVarInt(), reader.readEnum(RejectionCause.values()));
            case CURSORS_TAG -> new Cursors(reader.readList(RangeCursor::readFrom));
            case PROOF_TAG ->
                new Proof(
                        ProbeStamp.readFrom(reader),
                        BitSet.valueOf(reader.readBytes()),
                        reader.readList(ByteReader::readVarInt),
                        BitSet.valueOf(reader.readBytes()));
            case PARTIAL_PROOF_TAG ->
                new PartialProof(
                        ProbeStamp.readFrom(reader),
                        BitSet.valueOf(reader.readBytes()),
                        reader.readList(ByteReader::readVarInt),
                        reader.readBoolean());
            default -> throw new DecodingException("unknown stream event tag " + tag);
        };
    }
}
