package io.rangeview.table.transaction;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.transaction.Decision;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.Position;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.Vote;
import io.rangeview.request.transaction.Vote.Contention;
import io.rangeview.runtime.EventLoop;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.transaction.Intent.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's copy of its {@link IntentTable} on the event loop. It wakes the requests that wait for intents, proposes the entries
 * that run intents, and finishes the transactions that their coordinators have left. Its timeouts affect only progress.
 */
public final class IntentMonitor {
    /** For a transaction whose coordinator is unreachable. */
    static final long ORPHAN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** For an intent that delays other requests. It leaves them time to finish within the default request timeout. */
    static final long AWAITED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

    static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3000);
    static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Only a log entry can let a blocked part pass a stalled one, so its coordinator asks again after this time. */
    static final long BLOCKED_VOTE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** How long a read waits for an intent whose rows it may not need. */
    private static final long OPTIONAL_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final int MAX_STEPS_PER_ROUND = 256;
    private static final int MAX_RUNNING_RECOVERIES = 256;
    private static final int GUARANTEED_RECOVERIES_PER_HOME_RANGE = 16;

    /** The replica, as far as the monitor uses it. */
    public interface Replica {
        int getRange();

        long getAppliedIndex();

        long getLeaderTimeMicros();

        boolean isLeader();

        /** Returns whether an entry that runs or removes an intent of the table is likely to fail on all replicas. */
        boolean isDamaged(int tableId);

        /** Proposes an entry that runs the next intent of {@code partition}, and returns its index, or -1 if it cannot. */
        long proposeStep(PartitionToken partition);
    }

    private final Replica replica;
    private final EventLoop loop;
    private final LongSupplier nanosSupplier;
    private final TransactionSender sender;
    private final IntentTable table = new IntentTable();
    private final Map<Long, Progress> progressByIndex = new HashMap<>();
    private final Map<TransactionId, Progress> progressByDecision = new HashMap<>();
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private final Set<PartitionToken> changedPartitions = new LinkedHashSet<>();
    private final Map<PartitionToken, Long> stepIndexesByPartition = new HashMap<>();
    private final Set<TransactionId> resolvingIds = new HashSet<>();
    private final Set<TransactionId> deliveringIds = new HashSet<>();
    private final TransactionLeases leases;

    /** What this replica alone knows of an intent or a decision. */
    private static final class Progress {
        final List<Waiter> waiters = new ArrayList<>(0);
        long changeNanos;
        boolean delaysRequest;

        Progress(long changeNanos) {
            this.changeNanos = changeNanos;
        }
    }

    /** Waits until {@code isBlocking} holds for none of the intents at {@code indexes}. It is registered with the first of them. */
    private static final class Waiter {
        final SequencedSet<Long> indexes;
        final Predicate<Intent> isBlocking;
        final long deadlineNanos;
        final Consumer<Boolean> callback;

        Waiter(List<Long> indexes, Predicate<Intent> isBlocking, long deadlineNanos, Consumer<Boolean> callback) {
            this.indexes = new LinkedHashSet<>(indexes);
            this.isBlocking = isBlocking;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }
    }

    /** @param encodedState from {@link IntentTable#encodeState} at the replica's applied index */
    public IntentMonitor(
            Replica replica,
            EventLoop loop,
            LongSupplier nanosSupplier,
            TransactionSender sender,
            byte[] encodedState) {
        this.replica = replica;
        this.loop = loop;
        this.nanosSupplier = nanosSupplier;
        this.sender = sender;
        this.leases = new TransactionLeases(sender, nanosSupplier);
        applyChanges(List.of(encodedState));
    }

    public TransactionLeases getLeases() {
        return leases;
    }

    public boolean hasIntents() {
        return table.hasIntents();
    }

    /** Returns the oldest intent that is a part of a transaction and not applied yet. An unfinished delete counts as applied. */
    public @Nullable Intent findFirstPart() {
        return streamUnappliedParts().findFirst().orElse(null);
    }

    /** Returns the earliest time of the parts that are not applied yet, or {@link Long#MAX_VALUE}. */
    public long findMinPartMicros() {
        return streamUnappliedParts()
                .mapToLong(part -> part.getPosition().timeMicros())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<Intent> streamUnappliedParts() {
        return table.getIntents().stream()
                .filter(intent -> intent.partId() != null && intent.getStage() != Stage.DELETING);
    }

    /** As in {@link IntentTable}. */
    public long limitExpiryMicros(long nowMicros) {
        return table.limitExpiryMicros(nowMicros);
    }

    public boolean isDamaged(PartId partId) {
        Intent part = table.findPart(partId);
        return part != null && replica.isDamaged(part.partition().tableId());
    }

    public boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /**
     * Waits for the current intents that lock any of {@code keys}, and aborts those that delay it for too long. Like the following
     * methods, it passes false to {@code callback} after a timeout, or if the replica closes.
     */
    public void awaitUnlocked(KeyRange keys, Consumer<Boolean> callback) {
        Predicate<Intent> isBlocking = intent -> blocksRead(intent, keys);
        List<Long> indexes = listIndexes(isBlocking);
        indexes.forEach(index -> getProgress(index).delaysRequest = true);
        addWaiter(indexes, isBlocking, WAIT_TIMEOUT_NANOS, callback);
    }

    /** Waits for the current parts in the tables that {@code tableFilter} selects. Another range may have applied their transactions, or later ones. */
    public void awaitParts(IntPredicate tableFilter, Consumer<Boolean> callback) {
        Predicate<Intent> isBlocking = intent ->
                isUnappliedPart(intent) && tableFilter.test(intent.partition().tableId());
        addWaiter(listIndexes(isBlocking), isBlocking, WAIT_TIMEOUT_NANOS, callback);
    }

    /** Returns the tables in which {@link #awaitParts} would wait for a part that was prepared up to {@code lastIndex}. */
    public Set<Integer> listTablesWithParts(long lastIndex) {
        return table.getIntents().stream()
                .filter(intent -> intent.index() <= lastIndex && isUnappliedPart(intent))
                .map(intent -> intent.partition().tableId())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean isUnappliedPart(Intent intent) {
        return (intent.isUndecided()
                        || intent.getStage() == Stage.COMMITTED
                        || (intent.getStage() == Stage.QUEUED && intent.hasConditions()))
                && !replica.isDamaged(intent.partition().tableId());
    }

    /**
     * Waits briefly for the current intents that lock any of {@code keys}, except stalled ones. {@code callback} gets the test of whether
     * a read needs one of the current intents that remain.
     */
    public void awaitRecentIntents(KeyRange keys, Consumer<Predicate<KeyRange>> callback) {
        Predicate<Intent> isBlocking = intent -> blocksRead(intent, keys);
        List<Long> indexes = listIndexes(isBlocking);
        long nowNanos = nanosSupplier.getAsLong();
        List<Long> recentIndexes = indexes.stream()
                .filter(index -> nowNanos - getProgress(index).changeNanos < AWAITED_TIMEOUT_NANOS)
                .toList();
        addWaiter(recentIndexes, isBlocking, OPTIONAL_WAIT_NANOS, _ -> {
            List<Intent> remainingIntents = indexes.stream()
                    .flatMap(index -> Stream.ofNullable(table.findIntent(index)))
                    .toList();
            callback.accept(readKeys -> remainingIntents.stream().anyMatch(intent -> blocksRead(intent, readKeys)));
        });
    }

    /** Returns, for each current intent that locks any of {@code keyRanges}, the first of them that it locks, without duplicates. */
    public List<KeyRange> listLockedRanges(List<KeyRange> keyRanges) {
        return table.getIntents().stream()
                .flatMap(intent -> keyRanges.stream().filter(keys -> blocksRead(intent, keys)).findFirst().stream())
                .distinct()
                .toList();
    }

    private static boolean blocksRead(Intent intent, KeyRange keys) {
        return intent.getStage() != Stage.DELETING && intent.locks().overlapsRead(keys);
    }

    /** Waits until the committed part {@code partId} is applied in full. */
    public void awaitPart(PartId partId, Consumer<Boolean> callback) {
        Intent part = table.findPart(partId);
        addWaiter(
                part == null ? List.of() : List.of(part.index()),
                intent -> partId.equals(intent.partId()),
                WAIT_TIMEOUT_NANOS,
                callback);
    }

    /** Passes a vote of {@code partId} to {@code callback}: one above the optimistic part once that blocks no longer, or else {@code vote}. */
    public void awaitUnblocked(PartId partId, Vote vote, Consumer<Vote> callback) {
        Intent part = vote.contention() == Contention.BLOCKED ? table.findPart(partId) : null;
        PartitionQueue queue = part == null ? null : table.findQueue(part.partition());
        if (part == null || queue == null) {
            callback.accept(vote);
            return;
        }
        Intent optimisticPart = queue.findOptimisticPart(part);
        List<Long> indexes = optimisticPart == null ? List.of() : List.of(optimisticPart.index());
        indexes.forEach(index -> getProgress(index).delaysRequest = true);
        addWaiter(indexes, Intent::isOptimistic, BLOCKED_VOTE_TIMEOUT_NANOS, isUnblocked -> {
            Position position = Position.fromRank(table.getNextRank(part.partition()), replica.getLeaderTimeMicros());
            callback.accept(isUnblocked ? Vote.create(position, null, Contention.CONTENDED) : vote);
        });
    }

    /** Follows the applied entries. Each of {@code encodedChanges} is a result of {@link IntentTable#takeChanges}. */
    public void applyChanges(List<byte[]> encodedChanges) {
        List<Waiter> wokenWaiters = new ArrayList<>(0);
        for (byte[] bytes : encodedChanges) {
            List<IntentChange> changes = IntentChange.decodeChanges(bytes);
            for (IntentChange change : changes) {
                trackChange(change, wokenWaiters);
                table.applyChange(change);
            }
            if (!changes.isEmpty() && changes.getFirst() instanceof IntentChange.Decide(Decision decision)) {
                leaveToCommit(decision.transactionId().getHomePart());
            }
        }
        wokenWaiters.forEach(this::advanceWaiter);
    }

    /** Proposes an entry for each intent that can run, unless earlier such entries of its partition are not applied yet. */
    public void proposeSteps() {
        if (changedPartitions.isEmpty()) {
            return;
        }
        stepIndexesByPartition.values().removeIf(index -> index <= replica.getAppliedIndex());
        changedPartitions.removeIf(partition ->
                !replica.isLeader() || replica.isDamaged(partition.tableId()) || tryProposeSteps(partition));
    }

    public void handleTick() {
        long nowNanos = nanosSupplier.getAsLong();
        failWaiters(waiter -> nowNanos - waiter.deadlineNanos >= 0);
        if (!replica.isLeader()) {
            stepIndexesByPartition.clear();
        }
        Map<TransactionId, Map<Integer, Integer>> overdueParts = new LinkedHashMap<>();
        Map<PartitionToken, Boolean> isContendedByPartition = new HashMap<>();
        for (Intent intent : List.copyOf(table.getIntents())) {
            // A new leader, or the end of a large delete, lets intents run without changing them.
            changedPartitions.add(intent.partition());
            boolean isContended = isContendedByPartition.computeIfAbsent(intent.partition(), this::hasWaitingIntent);
            if (intent.isUndecided() && isOverdue(intent, isContended, nowNanos)) {
                PartId partId = intent.getPartId();
                overdueParts
                        .computeIfAbsent(partId.transactionId(), _ -> new LinkedHashMap<>())
                        .put(partId.partIndex(), replica.getRange());
            }
        }
        resolveTransactions(overdueParts);
        for (Decision decision : List.copyOf(table.getDecisions())) {
            Progress progress = progressByDecision.get(decision.transactionId());
            if (progress != null
                    && replica.isLeader()
                    && !leases.hasLease(decision.transactionId())
                    && nowNanos - progress.changeNanos >= getTimeoutNanos(decision.transactionId(), false)) {
                if (deliveringIds.size() < MAX_RUNNING_RECOVERIES) {
                    startRecovery(
                            deliveringIds,
                            decision.transactionId(),
                            () -> new TransactionFinisher(sender).commitParts(decision));
                }
            }
        }
        proposeSteps();
    }

    public void close() {
        failWaiters(_ -> true);
    }

    /**
     * Proposes no step for a home part that was just decided and delays no other intent, because the entry of its commit applies it.
     * If that does not come, the next tick proposes the step.
     */
    private void leaveToCommit(PartId partId) {
        Intent part = table.findPart(partId);
        PartitionQueue queue = part == null ? null : table.findQueue(part.partition());
        if (part != null && queue != null && queue.getIntentCount() == 1) {
            changedPartitions.remove(part.partition());
        }
    }

    private void trackChange(IntentChange change, List<Waiter> wokenWaiters) {
        long nowNanos = nanosSupplier.getAsLong();
        switch (change) {
            case IntentChange.Add(Intent intent) -> {
                progressByIndex.put(intent.index(), new Progress(nowNanos));
                changedPartitions.add(intent.partition());
            }
            case IntentChange.Update update -> trackIntentChange(update.index(), nowNanos, wokenWaiters);
            case IntentChange.Remove(long index) -> {
                trackIntentChange(index, nowNanos, wokenWaiters);
                progressByIndex.remove(index);
            }
            case IntentChange.Decide(Decision decision) ->
                progressByDecision.put(decision.transactionId(), new Progress(nowNanos));
            case IntentChange.Forget(TransactionId id) -> progressByDecision.remove(id);
            case IntentChange.Fence _,
                    IntentChange.ReserveRank _,
                    IntentChange.ReportForeignWrite _,
                    IntentChange.SetAppliedRanks _ -> {}
        }
    }

    private void trackIntentChange(long index, long nowNanos, List<Waiter> wokenWaiters) {
        Progress progress = getProgress(index);
        progress.changeNanos = nowNanos;
        if (!progress.waiters.isEmpty()) {
            wokenWaiters.addAll(progress.waiters);
            progress.waiters.clear();
        }
        Intent intent = table.findIntent(index);
        if (intent != null) {
            changedPartitions.add(intent.partition());
        }
    }

    private List<Long> listIndexes(Predicate<Intent> predicate) {
        return table.hasIntents()
                ? table.getIntents().stream()
                        .filter(predicate)
                        .map(Intent::index)
                        .toList()
                : List.of();
    }

    private void addWaiter(
            List<Long> indexes, Predicate<Intent> isBlocking, long timeoutNanos, Consumer<Boolean> callback) {
        if (indexes.isEmpty()) {
            callback.accept(true);
            return;
        }
        Waiter waiter = new Waiter(indexes, isBlocking, nanosSupplier.getAsLong() + timeoutNanos, callback);
        waiters.add(waiter);
        advanceWaiter(waiter);
    }

    private void advanceWaiter(Waiter waiter) {
        for (; !waiter.indexes.isEmpty(); waiter.indexes.removeFirst()) {
            Intent intent = table.findIntent(waiter.indexes.getFirst());
            if (intent != null && waiter.isBlocking.test(intent)) {
                getProgress(intent.index()).waiters.add(waiter);
                return;
            }
        }
        if (waiters.remove(waiter)) {
            waiter.callback.accept(true);
        }
    }

    private void failWaiters(Predicate<Waiter> predicate) {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> failedWaiters = waiters.stream().filter(predicate).toList();
        failedWaiters.forEach(waiters::remove);
        if (!failedWaiters.isEmpty()) {
            progressByIndex.values().forEach(progress -> progress.waiters.removeIf(predicate));
        }
        failedWaiters.forEach(waiter -> waiter.callback.accept(false));
    }

    /** Returns false if the partition must be examined again. */
    private boolean tryProposeSteps(PartitionToken partition) {
        if (stepIndexesByPartition.containsKey(partition)) {
            return false;
        }
        PartitionQueue queue = table.findQueue(partition);
        int stepCount =
                queue == null ? 0 : queue.countRunnableIntents(replica.getLeaderTimeMicros(), MAX_STEPS_PER_ROUND);
        for (int step = 0; step < stepCount; step++) {
            long index = replica.proposeStep(partition);
            if (index < 0) {
                return false;
            }
            stepIndexesByPartition.put(partition, index);
        }
        return true;
    }

    private boolean hasWaitingIntent(PartitionToken partition) {
        PartitionQueue queue = table.findQueue(partition);
        return queue != null && queue.hasWaitingIntent();
    }

    /** A follower acts only for its own reads. A confirmed part waits for others, so it delays nothing by its own fault. */
    private boolean isOverdue(Intent part, boolean isContended, long nowNanos) {
        Progress progress = getProgress(part.index());
        boolean isAwaited =
                (progress.delaysRequest || isContended) && part.getStage() != Stage.CONFIRMED && !part.awaitsOwnParts();
        return (replica.isLeader() || progress.delaysRequest)
                && nowNanos - progress.changeNanos
                        >= getTimeoutNanos(part.getPartId().transactionId(), isAwaited);
    }

    private long getTimeoutNanos(TransactionId id, boolean isAwaited) {
        if (!sender.isReachable(id.coordinatorId())) {
            return ORPHAN_TIMEOUT_NANOS;
        }
        return isAwaited ? AWAITED_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
    }

    /** Each home range gets some recoveries beyond the limit, because those of an unavailable one would otherwise take all. */
    private void resolveTransactions(Map<TransactionId, Map<Integer, Integer>> overdueParts) {
        Map<Integer, Integer> countsByHomeRange = new HashMap<>();
        resolvingIds.forEach(id -> countsByHomeRange.merge(id.homeRange(), 1, Integer::sum));
        overdueParts.forEach((id, parts) -> {
            boolean hasRoom = resolvingIds.size() < MAX_RUNNING_RECOVERIES
                    || countsByHomeRange.getOrDefault(id.homeRange(), 0) < GUARANTEED_RECOVERIES_PER_HOME_RANGE;
            if (hasRoom && !resolvingIds.contains(id)) {
                countsByHomeRange.merge(id.homeRange(), 1, Integer::sum);
                startRecovery(resolvingIds, id, () -> new TransactionFinisher(sender).resolveParts(id, parts));
            }
        });
    }

    private void startRecovery(
            Set<TransactionId> runningIds, TransactionId id, Supplier<CompletableFuture<Void>> recovery) {
        if (runningIds.add(id)) {
            var _ = recovery.get().whenComplete((_, _) -> loop.execute(() -> runningIds.remove(id)));
        }
    }

    private Progress getProgress(long index) {
        return requireNonNull(progressByIndex.get(index));
    }
}
