package io.rangeview.simulation.cluster;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.Reply;
import io.rangeview.request.WriteKind;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks at each send, from the stores' writes and the earlier messages alone, that batching within a turn has reordered nothing:
 *
 * <ul>
 *   <li>No write is answered with a success before a base store has its outcome (I1).
 *   <li>No live frame has rows beyond the last index for which another replica has sent its source a chain.
 * </ul>
 *
 * <p>The second check omits ranges whose replica may serve alone, and clusters so large that chains travel in Raft batches. {@link ProofChecker}
 * checks that no proof passes a frame.
 */
public final class SendOrderChecker {
    private static final int REQUEST_TAG = 0;
    private static final int RESPONSE_TAG = 1;

    private final SimulatedCluster cluster;
    private final RangeLayout layout;
    private final Map<WriteKey, EntryKey> entriesByWrite = new HashMap<>();
    private final Map<CallKey, WriteKey> writesByCall = new HashMap<>();
    private final Map<Long, Integer> rangesByChain = new HashMap<>();
    private final Map<Replica, Long> reportedIndexes = new HashMap<>();
    private final BitSet uncheckedRanges = new BitSet();
    private long answerCheckCount;
    private long frameCheckCount;

    private record WriteKey(long sessionId, long sequence) {}

    private record EntryKey(int range, long index) {}

    private record CallKey(long coordinatorId, int shardIndex, long callId) {}

    private record Replica(long nodeId, int range) {}

    SendOrderChecker(SimulatedCluster cluster, RangeLayout layout) {
        this.cluster = cluster;
        this.layout = layout;
        cluster.getNetwork().setSendListener(this::checkMessage);
    }

    public long getAnswerCheckCount() {
        return answerCheckCount;
    }

    public long getFrameCheckCount() {
        return frameCheckCount;
    }

    void recordBaseWrites(Machine machine, WriteSet writes) {
        for (WriteSet.Operation operation : writes.getOperations()) {
            if (operation instanceof WriteSet.Put put
                    && put.family() == Family.CHANGE_LOG
                    && !ImageKeys.isImageKey(put.key())) {
                int range = layout.getRange(new ByteReader(put.key()).readLong() ^ Long.MIN_VALUE);
                recordEntries(range, ChangeLogRecord.decode(put.value()));
                if (!machine.getMetadata().ranges().isEmpty()
                        && mayServeAlone(machine.getMetadata().ranges().get(range))) {
                    uncheckedRanges.set(range);
                }
            }
        }
    }

    private static boolean mayServeAlone(RangePlacement placement) {
        return placement.epoch() > 0
                || placement.replicas().size() == 1
                || !placement.witnesses().isEmpty();
    }

    private void recordEntries(int range, ChangeLogRecord record) {
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            rangesByChain.put(record.getChain(index), range);
            WriteOutcome outcome = record.getEntry(index).outcome();
            if (outcome != null) {
                entriesByWrite.putIfAbsent(
                        new WriteKey(outcome.id().sessionId(), outcome.id().sequence()), new EntryKey(range, index));
            }
        }
    }

    private void checkMessage(ShardRuntime sender, long recipientId, Channel channel, byte[] bytes) {
        switch (channel) {
            case REQUEST -> checkCall(sender, recipientId, new ByteReader(bytes));
            case CHAIN -> recordReport(sender.nodeId(), recipientId, ChainReport.readFrom(new ByteReader(bytes)));
            case FEED_SUBSCRIBER -> {
                if (cluster.getMachines().size() <= Transport.MAX_PEER_COUNT_WITHOUT_DEFERRAL + 1) {
                    checkFrames(sender.nodeId(), SubscriberMessage.readFrom(new ByteReader(bytes)));
                }
            }
            default -> {}
        }
    }

    private void checkCall(ShardRuntime sender, long recipientId, ByteReader reader) {
        int tag = reader.readByte();
        long callId = reader.readLong();
        if (tag == REQUEST_TAG) {
            reader.readVarInt(); // The attempt.
            reader.readVarInt(); // The range.
            if (RangeRequest.readFrom(reader) instanceof RangeRequest.Write write
                    && (write.write().kind() == WriteKind.PLAIN || write.write().kind() == WriteKind.CONDITIONAL)) {
                writesByCall.put(
                        new CallKey(sender.nodeId(), sender.shardIndex(), callId),
                        new WriteKey(write.id().sessionId(), write.id().sequence()));
            }
        } else if (tag == RESPONSE_TAG) {
            WriteKey write = writesByCall.get(new CallKey(recipientId, sender.shardIndex(), callId));
            reader.readVarInt(); // The attempt.
            if (write != null && Reply.readFrom(reader) instanceof Reply.Success) {
                answerCheckCount++;
                EntryKey entry = entriesByWrite.get(write);
                if (entry == null) {
                    throw new AssertionError(
                            "node " + sender.nodeId() + " has answered " + write + ", which no store has");
                }
                cluster.getSurvivorChecker().checkAnswer(entry.range(), entry.index());
            }
        }
    }

    private void recordReport(long senderId, long recipientId, ChainReport report) {
        if (report.kind() == ChainReport.Kind.CHECK && isFencedSurvivor(senderId, report.range())) {
            uncheckedRanges.set(report.range());
        }
        if (Integer.valueOf(report.range()).equals(rangesByChain.get(report.chain()))) {
            reportedIndexes.merge(new Replica(recipientId, report.range()), report.index(), Math::max);
        }
    }

    private void checkFrames(long sourceId, SubscriberMessage message) {
        for (StreamEvent event : message.events()) {
            if (event instanceof StreamEvent.Frame frame
                    && frame.kind() == FrameKind.LIVE
                    && frame.mutations().getRowCount() > 0) {
                checkFrame(sourceId, frame.position());
            }
        }
    }

    private void checkFrame(long sourceId, FeedPosition position) {
        cluster.getSurvivorChecker().checkLiveFrame(sourceId, position.chain());
        Integer range = rangesByChain.get(position.chain());
        if (range == null || uncheckedRanges.get(range)) {
            return;
        }
        frameCheckCount++;
        long reportedIndex = reportedIndexes.getOrDefault(new Replica(sourceId, range), 0L);
        if (position.cursor() > reportedIndex && !isFencedSurvivor(sourceId, range)) {
            throw new AssertionError("node " + sourceId + " has sent rows up to index " + position.cursor()
                    + " of range " + range + ", but has been sent chains only up to index " + reportedIndex);
        }
    }

    private boolean isFencedSurvivor(long nodeId, int range) {
        return cluster.getMachines().stream()
                .anyMatch(machine -> machine.getDisk().getNodeId() == nodeId && machine.isFencedSurvivor(range));
    }
}
