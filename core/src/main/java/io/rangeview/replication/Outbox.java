package io.rangeview.replication;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.raft.Entry;
import io.rangeview.raft.Message;
import io.rangeview.replication.audit.DiskAudit;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Collects the messages of all groups in one loop turn, and sends one batch per peer. See {@link BatchHeader}.
 *
 * <p>In a large cluster, commit indexes and attachments stay here until the peer is sent another message, or until the transport next writes
 * its deferred messages.
 */
final class Outbox {
    /** Takes the place of a group's tag, which is its id plus {@link #GROUP_TAG_OFFSET}. The lowest group id is -1. */
    static final long ATTACHMENT_TAG = 0;

    static final long GROUP_TAG_OFFSET = 2;

    /**
     * The tag of a batch's first message if the sender's {@linkplain RecoveryFence#getEpoch metadata epoch} is not 0. It has the form of a
     * message of a group that does not exist, which feature version 6 ignores.
     */
    static final long RECOVERY_TAG = Integer.MAX_VALUE;

    /** The tag of the sender's running time in milliseconds, for the {@link SuspensionDetector}. It has the same form, and precedes all groups' messages. */
    static final long TIME_TAG = RECOVERY_TAG - 1;

    /** A batch is sent early instead of growing beyond this, unless a single message is larger. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private record GroupMessage(int groupId, int epoch, Message message) {}

    private static final class Batch {
        final long peerId;
        final List<GroupMessage> messages = new ArrayList<>();
        final List<Encodable> attachments = new ArrayList<>();
        long entryBytes;
        boolean isPending;

        /** Whether the batch holds anything besides commit indexes and attachments. */
        boolean isUrgent;

        Batch(long peerId) {
            this.peerId = peerId;
        }
    }

    private final Transport transport;
    private final DiskAudit audit;
    private final SuspensionDetector suspensionDetector;
    private final DiskStallDetector stallDetector;
    private final IntSupplier metadataEpochSupplier;
    private final CoalescedTask deferredSender;
    private final Long2ObjectHashMap<Batch> batches = new Long2ObjectHashMap<>();
    private final List<Batch> pendingBatches = new ArrayList<>();
    /** The peers that have sent a batch since they last became reachable. */
    private final LongHashSet checkedPeerIds = new LongHashSet();

    Outbox(
            Transport transport,
            DiskAudit audit,
            SuspensionDetector suspensionDetector,
            DiskStallDetector stallDetector,
            IntSupplier metadataEpochSupplier) {
        this.metadataEpochSupplier = metadataEpochSupplier;
        this.transport = transport;
        this.audit = audit;
        this.suspensionDetector = suspensionDetector;
        this.stallDetector = stallDetector;
        this.deferredSender = new CoalescedTask(
                transport::runBeforeDeferredWrites, () -> sendPendingBatches(batch -> !batch.isUrgent));
    }

    /** Sends the peer a batch in this turn, even if it has no message. */
    void addHeader(long peerId) {
        openBatch(peerId).isUrgent = true;
    }

    /** Sends the peer's batch in the next turn, and returns whether there is one. */
    boolean tryMarkUrgent(long peerId) {
        Batch batch = batches.get(peerId);
        if (batch == null || !batch.isPending) {
            return false;
        }
        batch.isUrgent = true;
        return true;
    }

    /** Records whether a batch on the peer's current connection has been checked for signs that this node was reverted. */
    void setChecked(long peerId, boolean isChecked) {
        if (isChecked) {
            checkedPeerIds.add(peerId);
        } else {
            checkedPeerIds.remove(peerId);
        }
    }

    /**
     * Drops entries and read requests for an unchecked peer, which Raft repeats. A reverted leader could send other entries under
     * the indexes and term that it has forgotten, and a reverted voter's request could confirm a deposed leader.
     */
    void addMessage(long peerId, int groupId, int epoch, Message message) {
        if ((message instanceof Message.Append || message instanceof Message.ReadIndexRequest)
                && !checkedPeerIds.contains(peerId)) {
            addHeader(peerId);
            return;
        }
        Batch batch = openBatch(peerId);
        long entryBytes = countEntryBytes(message);
        if (batch.entryBytes > 0 && batch.entryBytes + entryBytes > MAX_BATCH_BYTES) {
            sendBatch(batch);
        }
        batch.messages.add(new GroupMessage(groupId, epoch, message));
        batch.entryBytes += entryBytes;
        batch.isUrgent |= !(message instanceof Message.Commit);
    }

    void addAttachment(long peerId, Encodable attachment) {
        openBatch(peerId).attachments.add(attachment);
        deferredSender.requestRun();
    }

    /** Sends the batches. With {@code mayDeferCommits}, one of only commit indexes stays for a later call, in a cluster of any size. */
    void sendBatches(boolean mayDeferCommits) {
        sendPendingBatches(batch -> batch.isUrgent || !(mayDeferCommits || transport.defersMessagesTo(batch.peerId)));
        if (!pendingBatches.isEmpty() && transport.defersMessagesTo(pendingBatches.getFirst().peerId)) {
            deferredSender.requestRun();
        }
    }

    private void sendPendingBatches(Predicate<Batch> isDue) {
        for (Batch batch : pendingBatches) {
            if (isDue.test(batch)) {
                sendBatch(batch);
                batch.isPending = false;
                batch.isUrgent = false;
            }
        }
        pendingBatches.removeIf(batch -> !batch.isPending);
    }

    private Batch openBatch(long peerId) {
        Batch batch = batches.get(peerId);
        if (batch == null) {
            batch = new Batch(peerId);
            batches.put(peerId, batch);
        }
        if (!batch.isPending) {
            batch.isPending = true;
            pendingBatches.add(batch);
        }
        return batch;
    }

    private void sendBatch(Batch batch) {
        if (audit.maySend() && batch.isUrgent) {
            transport.send(batch.peerId, Channel.RAFT, out -> writeBatch(batch, out));
        } else if (audit.maySend()) {
            transport.sendDeferrable(batch.peerId, Channel.RAFT, out -> writeBatch(batch, out));
        }
        batch.messages.clear();
        batch.attachments.clear();
        batch.entryBytes = 0;
    }

    private void writeBatch(Batch batch, ByteWriter out) {
        audit.createHeader(batch.peerId, stallDetector.isStalled(), !checkedPeerIds.contains(batch.peerId))
                .writeTo(out);
        int metadataEpoch = metadataEpochSupplier.getAsInt();
        if (metadataEpoch != 0) {
            MessageCodec.writeMessage(
                    new Message.Commit(0, 0), out.writeVarLong(RECOVERY_TAG).writeVarLong(metadataEpoch));
        }
        SuspensionDetector.RunningTime runningTime = suspensionDetector.findRunningTime();
        if (runningTime != null) {
            MessageCodec.writeMessage(
                    new Message.Commit(runningTime.millis(), runningTime.originId()),
                    out.writeVarLong(TIME_TAG).writeVarLong(0));
        }
        for (GroupMessage groupMessage : batch.messages) {
            out.writeVarLong(groupMessage.groupId() + GROUP_TAG_OFFSET).writeVarLong(groupMessage.epoch());
            MessageCodec.writeMessage(groupMessage.message(), out);
        }
        for (Encodable attachment : batch.attachments) {
            attachment.writeTo(out.writeVarLong(ATTACHMENT_TAG));
        }
    }

    private static long countEntryBytes(Message message) {
        long byteCount = 0;
        if (message instanceof Message.Append append) {
            for (Entry entry : append.entries()) {
                byteCount += entry.getByteCount();
            }
        }
        return byteCount;
    }
}
