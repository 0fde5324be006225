package io.rangeview.table.replica;

import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.table.internal.ChangeBacklog;
import io.rangeview.table.internal.IntentLog;
import io.rangeview.table.internal.StandbyEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries at which a replica may have missed an update: successful writes that changed none of its rows. Only another
 * voter, by its delta chain or its own candidates, shows whether such a write should have changed any.
 *
 * <p>A sole survivor has no such voter. It trusts its merge for a write without effect, such as one with an old timestamp, as it does for
 * all other writes. So only its <em>unmerged</em> candidates count.
 */
final class MissedUpdates {
    /** Bounds a {@link ChainReport}. */
    private static final int MAX_LISTED_CANDIDATES = 256;

    /** The last one before the latest batch. */
    private long previousCandidateIndex;

    /** Those of the latest batch, in ascending order. */
    private List<Long> batchCandidateIndexes = List.of();

    private record CandidateList(List<Long> indexes, boolean isComplete) {}

    /** Nothing is known of the entries up to {@code openingIndex}, so that is the first candidate. */
    MissedUpdates(long openingIndex) {
        previousCandidateIndex = openingIndex;
    }

    void addRecord(ChangeLogRecord record) {
        if (!batchCandidateIndexes.isEmpty()) {
            previousCandidateIndex = batchCandidateIndexes.getLast();
            batchCandidateIndexes = List.of();
        }
        if (findLastCandidate(record).isPresent()) {
            batchCandidateIndexes = LongStream.rangeClosed(record.firstIndex(), record.getLastIndex())
                    .filter(index -> isCandidate(record.getEntry(index)))
                    .boxed()
                    .toList();
        }
    }

    static OptionalLong findLastCandidate(ChangeLogRecord record) {
        return findLastEntry(record, MissedUpdates::isCandidate);
    }

    static OptionalLong findLastUnmergedCandidate(ChangeLogRecord record) {
        return findLastEntry(record, MissedUpdates::isUnmergedCandidate);
    }

    private static OptionalLong findLastEntry(ChangeLogRecord record, Predicate<EntryChanges> filter) {
        for (long index = record.getLastIndex(); index >= record.firstIndex(); index--) {
            if (filter.test(record.getEntry(index))) {
                return OptionalLong.of(index);
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the last candidate below {@code index}, or an upper bound of it for an entry before the latest batch. */
    long findCandidateBefore(long index) {
        for (int position = batchCandidateIndexes.size() - 1; position >= 0; position--) {
            if (batchCandidateIndexes.get(position) < index) {
                return batchCandidateIndexes.get(position);
            }
        }
        return Math.min(previousCandidateIndex, index - 1);
    }

    /** Tells {@code callback} whether {@code changeLog} shows that {@code replica} has missed no update since its chain last matched a majority. */
    static void checkUnverifiedEntries(
            BaseReplica replica, ChangeLog changeLog, WorkerPool workers, Consumer<Boolean> callback) {
        listUnverifiedCandidates(
                replica,
                changeLog,
                workers,
                indexes -> callback.accept(
                        indexes != null && replica.getDriftDetector().areCandidatesShared(indexes)));
    }

    /** As {@link #listUnverifiedCandidates}, for a sole survivor. It needs no change log if it has applied all those entries since it opened. */
    static void listUnmergedCandidates(
            BaseReplica replica, ChangeLog changeLog, WorkerPool workers, Consumer<@Nullable List<Long>> callback) {
        listUnverifiedEntries(
                replica,
                workers,
                afterIndex -> listCandidates(changeLog, MissedUpdates::isUnmergedCandidate, afterIndex, Long.MAX_VALUE),
                VerifiedIndexes::loadMergedIndex,
                indexes -> callback.accept(
                        indexes == null && hasMergedAllUnverifiedWrites(replica) ? List.of() : indexes));
    }

    /** Adds to {@code writes} that a sole survivor's audit may skip the entries up to {@code trimIndex}, if they would pass it. It blocks on the disk. */
    static void auditBeforeTrim(BaseReplica replica, ChangeLog changeLog, long trimIndex, WriteSet writes) {
        long mergedIndex = VerifiedIndexes.loadMergedIndex(replica.getStore(), replica.getKeyspace());
        CandidateList candidates =
                listCandidates(changeLog, MissedUpdates::isUnmergedCandidate, mergedIndex, trimIndex);
        if (trimIndex > mergedIndex
                && candidates.isComplete()
                && candidates.indexes().isEmpty()) {
            VerifiedIndexes.writeMergedIndex(replica.getKeyspace(), trimIndex, writes);
        }
    }

    private static boolean hasMergedAllUnverifiedWrites(BaseReplica replica) {
        return replica.getVerifier().wasVerifiedSinceOpening()
                && replica.getLastUnmergedCandidateIndex()
                        <= replica.getDriftDetector().getMajorityIndex();
    }

    /** Adds to {@code writes} the candidates after {@code verifiedIndex} that an audit needs after a trim up to {@code trimIndex}. It blocks on the disk. */
    static void storeTrimmedCandidates(
            BaseReplica replica, ChangeLog changeLog, long verifiedIndex, long trimIndex, WriteSet writes) {
        CandidateList candidates = listAllCandidates(replica, changeLog, verifiedIndex, trimIndex);
        if (candidates.isComplete()) {
            new TrimmedCandidates(verifiedIndex, trimIndex, candidates.indexes())
                    .writeCandidates(replica.getKeyspace(), writes);
        }
    }

    /** Passes null to {@code callback} if those entries are lost or damaged, or have over {@link #MAX_LISTED_CANDIDATES} candidates. */
    static void listUnverifiedCandidates(
            BaseReplica replica, ChangeLog changeLog, WorkerPool workers, Consumer<@Nullable List<Long>> callback) {
        listUnverifiedEntries(
                replica,
                workers,
                afterIndex -> listAllCandidates(replica, changeLog, afterIndex, Long.MAX_VALUE),
                VerifiedIndexes::loadIndex,
                callback);
    }

    private static void listUnverifiedEntries(
            BaseReplica replica,
            WorkerPool workers,
            LongFunction<CandidateList> lister,
            ToLongBiFunction<StoreReader, RangeKeyspace> startLoader,
            Consumer<@Nullable List<Long>> callback) {
        long majorityIndex = replica.getDriftDetector().getMajorityIndex();
        workers.submit(
                () -> CheckedRead.run(() -> lister.apply(
                        Math.max(majorityIndex, startLoader.applyAsLong(replica.getStore(), replica.getKeyspace())))),
                read -> {
                    CandidateList candidates = read.value();
                    callback.accept(candidates != null && candidates.isComplete() ? candidates.indexes() : null);
                });
    }

    /** Includes the {@link TrimmedCandidates}. */
    private static CandidateList listAllCandidates(
            BaseReplica replica, ChangeLog changeLog, long afterIndex, long lastIndex) {
        var trimmed = TrimmedCandidates.loadCandidates(replica.getStore(), replica.getKeyspace(), afterIndex);
        CandidateList retained = listCandidates(changeLog, MissedUpdates::isCandidate, trimmed.lastIndex(), lastIndex);
        List<Long> indexes = Stream.concat(trimmed.indexes().stream(), retained.indexes().stream())
                .toList();
        return new CandidateList(indexes, retained.isComplete() && indexes.size() <= MAX_LISTED_CANDIDATES);
    }

    private static CandidateList listCandidates(
            ChangeLog changeLog, Predicate<EntryChanges> filter, long afterIndex, long lastIndex) {
        List<Long> indexes = new ArrayList<>();
        boolean isUntrimmed = changeLog.visitEntries(afterIndex, (entryIndex, changes) -> {
            if (filter.test(changes)) {
                indexes.add(entryIndex);
            }
            return entryIndex < lastIndex && indexes.size() <= MAX_LISTED_CANDIDATES;
        });
        return new CandidateList(indexes, isUntrimmed && indexes.size() <= MAX_LISTED_CANDIDATES);
    }

    private static boolean isUnmergedCandidate(EntryChanges changes) {
        return !changes.isMerged() && isCandidate(changes);
    }

    private static boolean isCandidate(EntryChanges changes) {
        WriteOutcome outcome = changes.outcome();
        // An entry that runs an intent also removes its record, and may store that of another. Any entry may move a
        // backlog.
        boolean changesNoRow = true;
        for (int index = 0; changesNoRow && index < changes.rowChanges().size(); index++) {
            byte[] key = changes.rowChanges().get(index).rowKey();
            changesNoRow = ChangeBacklog.isBacklogKey(key)
                    || StandbyEpoch.isEpochKey(key)
                    || (changes.intentChanges() != null && IntentLog.isIntentKey(key));
        }
        return changesNoRow
                && !changes.omitsEdit()
                && outcome != null
                && outcome.failure() == null
                && outcome.currentRows() == null;
    }
}
