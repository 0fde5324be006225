package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteReader;
import io.rangeview.replication.WitnessPositions;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RangeKeyspace.StateRecord;
import io.rangeview.table.image.ImageKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks three rules of a sole survivor from the stores, logs and messages. Clients would notice a break only after further faults.
 *
 * <ul>
 *   <li>No live frame has a chain that follows an entry which has overwritten a damaged row.
 *   <li>A witness may release only entries that the logs of two replicas with rows have held.
 *   <li>No write is acknowledged that only the survivor and witnesses can have synced.
 * </ul>
 */
final class SurvivorChecker {
    private final SimulatedCluster cluster;
    private final RangeLayout layout;
    private final Set<Long> damagedRowHashes = new HashSet<>();
    private final Set<Long> wrongChains = new HashSet<>();

    /** By range, the highest log index of each machine that has stored the range's rows. */
    private final Map<Integer, Map<Machine, Long>> logIndexesByRange = new HashMap<>();

    private final Map<Integer, AnswerLimit> answerLimitsByRange = new HashMap<>();

    private record AnswerLimit(long lastIndex, long endNanos) {}

    SurvivorChecker(SimulatedCluster cluster, RangeLayout layout) {
        this.cluster = cluster;
        this.layout = layout;
    }

    void recordDamagedRow(long rowHash) {
        damagedRowHashes.add(rowHash);
    }

    void recordBaseWrites(Machine machine, WriteSet writes) {
        for (WriteSet.Operation operation : writes.getOperations()) {
            if (!(operation instanceof WriteSet.Put put)) {
                continue;
            }
            if (put.family() == Family.STATE && put.key().length > Long.BYTES) {
                int range = layout.getRange(new ByteReader(put.key()).readLong() ^ Long.MIN_VALUE);
                if (Arrays.equals(put.key(), new RangeKeyspace(layout, range).getStateKey(StateRecord.CHECKPOINT))) {
                    logIndexesByRange
                            .computeIfAbsent(range, _ -> new LinkedHashMap<>())
                            .putIfAbsent(machine, 0L);
                }
            } else if (put.family() == Family.CHANGE_LOG
                    && !damagedRowHashes.isEmpty()
                    && !ImageKeys.isImageKey(put.key())) {
                recordWrongChains(ChangeLogRecord.decode(put.value()));
            }
        }
    }

    /** Records that no second replica syncs an entry of {@code range} after {@code lastIndex} for {@code durationNanos}. */
    void limitAnswers(int range, long lastIndex, long durationNanos) {
        answerLimitsByRange.put(
                range, new AnswerLimit(lastIndex, cluster.getSimulator().getNowNanos() + durationNanos));
    }

    void checkAnswer(int range, long index) {
        AnswerLimit limit = answerLimitsByRange.get(range);
        if (limit != null && index > limit.lastIndex() && cluster.getSimulator().getNowNanos() < limit.endNanos()) {
            throw new AssertionError(
                    "entry " + index + " of range " + range + " is acknowledged, but no replacement has synced it");
        }
    }

    void checkLiveFrame(long sourceId, @Nullable Long chain) {
        if (wrongChains.contains(chain)) {
            throw new AssertionError(
                    "node " + sourceId + " has sent the deltas of an entry that overwrote a damaged row");
        }
    }

    /** Checks the witnesses every 50 ms from now on. No disk may be replaced. */
    void startCheckingWitnesses() {
        logIndexesByRange.forEach((range, indexes) -> {
            indexes.replaceAll((machine, index) -> Math.max(
                    index, machine.getProcess().getRaftLog().getGroup(range).lastIndex()));
            cluster.getMachines().stream()
                    .filter(Machine::isRunning)
                    .forEach(machine -> checkWitness(machine, range, indexes));
        });
        cluster.getSimulator().schedule(50_000_000, this::startCheckingWitnesses);
    }

    private static void checkWitness(Machine machine, int range, Map<Machine, Long> logIndexes) {
        RaftLog log = machine.getProcess().getRaftLog();
        long releasableIndex = WitnessPositions.loadReleasableIndex(log, range);
        if (releasableIndex > 0
                && logIndexes.values().stream()
                                .filter(index -> index >= releasableIndex)
                                .count()
                        < 2) {
            throw new AssertionError("the witness " + machine + " may release range " + range + " up to index "
                    + releasableIndex + ", but the logs of the replicas with rows end at " + logIndexes);
        }
    }

    private void recordWrongChains(ChangeLogRecord record) {
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            if (wrongChains.contains(record.getChain(index - 1))
                    || record.getEntry(index).rowChanges().stream()
                            .anyMatch(change -> damagedRowHashes.contains(change.rowHash() - change.digestDelta()))) {
                wrongChains.add(record.getChain(index));
                cluster.countEvent("entry_after_damaged_row");
            }
        }
    }
}
