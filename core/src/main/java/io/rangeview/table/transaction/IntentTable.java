package io.rangeview.table.transaction;

import io.rangeview.codec.DecodingException;
import io.rangeview.request.transaction.Decision;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.WriterTimes;
import io.rangeview.table.transaction.Intent.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The intents of one range, and the decisions of which it is the home. It is replicated state: only log entries change it. */
public final class IntentTable {
    static final int MAX_INTENT_COUNT = 8192;
    static final long MAX_BYTES = 64 << 20;

    /** With the largest write, it keeps a row that all of a partition's parts extend below the size of one message. */
    static final long MAX_PARTITION_BYTES = 16 << 20;

    /** Beyond this, a new intent locks one interval around all its keys. */
    static final int MAX_INTERVAL_COUNT = 8192;

    private final Map<Long, Intent> intentsByIndex = new LinkedHashMap<>();
    private final Map<PartId, Intent> intentsByPartId = new HashMap<>();
    private final Map<PartitionToken, PartitionQueue> queues = new HashMap<>();
    private final Map<TransactionId, Decision> decisions = new LinkedHashMap<>();
    private final List<IntentChange> unloggedChanges = new ArrayList<>(0);
    private final PassedParts passedParts = new PassedParts();
    private final RefusedParts refusedParts = new RefusedParts();
    private final SortedMap<Integer, Long> reportedMicrosBySlot = new TreeMap<>();
    private AppliedRanks appliedRanks = new AppliedRanks();
    private long minInitialRank;
    private long reservedRank;
    private long byteCount;
    private int intervalCount;
    private int conditionalPartCount;

    public boolean hasIntents() {
        return !intentsByIndex.isEmpty();
    }

    /** Returns a view of the intents, in the order of their arrival. */
    public Collection<Intent> getIntents() {
        return intentsByIndex.values();
    }

    /** Any thread may call this. */
    public PassedParts getPassedParts() {
        return passedParts;
    }

    /** Any thread may call this. */
    public RefusedParts getRefusedParts() {
        return refusedParts;
    }

    public @Nullable Intent findIntent(long index) {
        return intentsByIndex.get(index);
    }

    public @Nullable Intent findPart(PartId partId) {
        return intentsByPartId.get(partId);
    }

    /** Returns null if no intent holds a lock in {@code partition}. */
    public @Nullable PartitionQueue findQueue(PartitionToken partition) {
        return queues.get(partition);
    }

    public @Nullable Decision findDecision(TransactionId transactionId) {
        return decisions.get(transactionId);
    }

    public Collection<Decision> getDecisions() {
        return decisions.values();
    }

    /** Returns the lowest initial rank with which this range accepts a home part. */
    public long getMinInitialRank() {
        return minInitialRank;
    }

    /** Returns the lowest rank that follows all intents and applied parts of {@code partition}. */
    public long getNextRank(PartitionToken partition) {
        PartitionQueue queue = queues.get(partition);
        return Math.max(appliedRanks.getUpperBound(partition.token()), queue == null ? 0 : queue.getHighestRank()) + 1;
    }

    /** Returns {@code nowMicros}, or the earlier time of an unfinished part with conditions, which must see the values that were live then. */
    public long limitExpiryMicros(long nowMicros) {
        if (conditionalPartCount == 0) {
            return nowMicros;
        }
        return intentsByIndex.values().stream()
                .filter(intent -> intent.awaitsEvaluation() || intent.isExclusive())
                .mapToLong(part -> part.getPosition().timeMicros())
                .reduce(nowMicros, Math::min);
    }

    /** Returns null if {@code partition} can take another intent, and otherwise the limit that is reached. */
    public @Nullable String findOverloadCause(PartitionToken partition) {
        PartitionQueue queue = queues.get(partition);
        if (intentsByIndex.size() >= MAX_INTENT_COUNT) {
            return "it has " + MAX_INTENT_COUNT + " unfinished batches and writes that wait for them";
        }
        if (byteCount >= MAX_BYTES) {
            return "its unfinished batches have " + byteCount + " bytes, and the limit is " + MAX_BYTES;
        }
        return queue != null && queue.getByteCount() >= MAX_PARTITION_BYTES
                ? "the unfinished batches of the partition have " + queue.getByteCount() + " bytes, and the limit is "
                        + MAX_PARTITION_BYTES
                : null;
    }

    public void addIntent(Intent intent) {
        boolean hasRoom = intervalCount + intent.locks().intervals().size() <= MAX_INTERVAL_COUNT;
        recordChange(new IntentChange.Add(hasRoom ? intent : intent.toSingleInterval()));
    }

    public void updateIntent(Intent intent, Intent.Status status) {
        if (!status.equals(intent.status())) {
            recordChange(new IntentChange.Update(intent.index(), status));
        }
    }

    public void removeIntent(long index) {
        if (intentsByIndex.containsKey(index)) {
            recordChange(new IntentChange.Remove(index));
        }
    }

    public void addDecision(Decision decision) {
        recordChange(new IntentChange.Decide(decision));
    }

    public void removeDecision(TransactionId transactionId) {
        if (decisions.containsKey(transactionId)) {
            recordChange(new IntentChange.Forget(transactionId));
        }
    }

    /** Makes this range refuse the home part of {@code transactionId} from now on. */
    public void fenceTransaction(TransactionId transactionId) {
        if (transactionId.initialRank() >= minInitialRank) {
            recordChange(new IntentChange.Fence(transactionId.initialRank() + 1));
        }
    }

    /** Returns the lowest rank from {@code minRank} that exceeds all earlier results. */
    public long reserveRank(long minRank) {
        recordChange(new IntentChange.ReserveRank(Math.max(minRank, reservedRank + 1)));
        return reservedRank;
    }

    /** Returns, for the writers of {@code times}, the highest of this and all earlier arguments. */
    public WriterTimes reportForeignWrite(WriterTimes times) {
        SortedMap<Integer, Long> raisedMicrosBySlot = new TreeMap<>(times.microsBySlot());
        raisedMicrosBySlot
                .entrySet()
                .removeIf(entry -> entry.getValue() <= reportedMicrosBySlot.getOrDefault(entry.getKey(), 0L));
        if (!raisedMicrosBySlot.isEmpty()) {
            recordChange(new IntentChange.ReportForeignWrite(new WriterTimes(raisedMicrosBySlot)));
        }
        SortedMap<Integer, Long> microsBySlot = new TreeMap<>(times.microsBySlot());
        microsBySlot.replaceAll((slot, _) -> reportedMicrosBySlot.getOrDefault(slot, 0L));
        return new WriterTimes(microsBySlot);
    }

    /** Returns the encoded changes since the last call, or null if there are none. */
    public byte @Nullable [] takeChanges() {
        if (unloggedChanges.isEmpty()) {
            return null;
        }
        byte[] bytes = IntentChange.encodeChanges(unloggedChanges);
        unloggedChanges.clear();
        return bytes;
    }

    /** Returns the encoded changes that turn an empty table into this one. */
    public byte[] encodeState() {
        List<IntentChange> changes = new ArrayList<>();
        changes.add(new IntentChange.Fence(minInitialRank));
        changes.add(new IntentChange.SetAppliedRanks(appliedRanks));
        if (reservedRank != 0) {
            changes.add(new IntentChange.ReserveRank(reservedRank));
        }
        if (!reportedMicrosBySlot.isEmpty()) {
            changes.add(new IntentChange.ReportForeignWrite(new WriterTimes(reportedMicrosBySlot)));
        }
        intentsByIndex.values().forEach(intent -> changes.add(new IntentChange.Add(intent)));
        decisions.values().forEach(decision -> changes.add(new IntentChange.Decide(decision)));
        return IntentChange.encodeChanges(changes);
    }

    /** Applies a result of {@link #takeChanges} or {@link #encodeState}. */
    public void replayChanges(byte[] encodedChanges) {
        IntentChange.decodeChanges(encodedChanges).forEach(this::applyChange);
    }

    void applyChange(IntentChange change) {
        switch (change) {
            case IntentChange.Add(Intent intent) -> linkIntent(intent);
            case IntentChange.Update(long index, Intent.Status status) -> replaceIntent(index, status);
            case IntentChange.Remove(long index) -> replaceIntent(index, null);
            case IntentChange.Decide(Decision decision) -> decisions.put(decision.transactionId(), decision);
            case IntentChange.Forget(TransactionId transactionId) -> decisions.remove(transactionId);
            case IntentChange.Fence fence -> minInitialRank = fence.minInitialRank();
            case IntentChange.ReportForeignWrite(WriterTimes times) ->
                reportedMicrosBySlot.putAll(times.microsBySlot());
            case IntentChange.ReserveRank(long rank) -> reservedRank = rank;
            case IntentChange.SetAppliedRanks(AppliedRanks ranks) -> appliedRanks = ranks;
        }
    }

    private void recordChange(IntentChange change) {
        applyChange(change);
        unloggedChanges.add(change);
    }

    private void linkIntent(Intent intent) {
        countIntent(intent, 1);
        indexIntent(intent, null);
    }

    /** @param queue that of the partition, or null to look it up */
    private void indexIntent(Intent intent, @Nullable PartitionQueue queue) {
        intentsByIndex.put(intent.index(), intent);
        if (intent.partId() != null) {
            intentsByPartId.put(intent.partId(), intent);
        }
        if (intent.getStage() != Stage.DELETING) {
            (queue != null ? queue : queues.computeIfAbsent(intent.partition(), _ -> new PartitionQueue()))
                    .addIntent(intent);
        }
    }

    private void countIntent(Intent intent, int sign) {
        byteCount += (long) sign * intent.byteCount();
        intervalCount += sign * intent.locks().intervals().size();
        conditionalPartCount += intent.partId() != null && intent.hasConditions() ? sign : 0;
    }

    /** An update keeps the order of arrival. {@code status} is null to remove the intent. */
    private void replaceIntent(long index, Intent.@Nullable Status status) {
        Intent intent = status == null ? intentsByIndex.remove(index) : intentsByIndex.get(index);
        if (intent == null) {
            throw new DecodingException("no intent has index " + index);
        }
        PartitionQueue queue = intent.getStage() == Stage.DELETING ? null : queues.get(intent.partition());
        if (queue != null) {
            queue.removeIntent(intent);
        }
        if (intent.getStage() == Stage.COMMITTED) {
            appliedRanks.addRank(
                    intent.partition().token(), intent.getPosition().rank());
        }
        if (status != null) {
            indexIntent(intent.withStatus(status), queue);
        } else {
            countIntent(intent, -1);
            intentsByPartId.remove(intent.partId());
        }
        if (queue != null && queue.isEmpty()) {
            queues.remove(intent.partition());
        }
    }
}
