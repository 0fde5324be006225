package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.StreamTiming;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Answers the probes of one shard's streams. A round takes the stamps that have arrived so far, and then asks each replica with
 * live feeds for one read index. When all have answered, or after {@link StreamTiming#CONFIRMATION_TIMEOUT_NANOS}, each of those
 * streams gets a proof, and gets it again as late ranges answer.
 *
 * <p>A replica answers once it has released the deltas up to its read index and those of the transactions prepared by then, so the proof follows them in the stream. A proof
 * excepts every range that has live feeds when it is sent and has not answered this round or a later one (invariant I13).
 *
 * <p>While a range waits only for transactions, a second proof includes that range and excepts the views of their tables instead. So an unfinished
 * batch delays no view of another table. A {@link StreamEvent.PartialProof} covers the views of its own tables.
 *
 * <p>Invariant: a partial proof omits only unacknowledged writes. A batch is acknowledged after each part is applied, and the read index then includes that entry.
 *
 * <p>Invariant: a fenced survivor gives only partial proofs, so it proves no expiry. The log of its failed leader may hold a renewal that commits later.
 */
final class ProofRounds {
    /** A round costs a read index for each range, so periodic rounds are further apart on a shard with many. */
    private static final long ROUND_INTERVAL_NANOS_PER_RANGE = TimeUnit.MILLISECONDS.toNanos(1);

    /** Each subscriber probes on its own schedule, so without this interval a shard with many would run a round for every probe. */
    private static final long URGENT_INTERVAL_NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(300);

    private static final long MAX_URGENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A batch is normally applied sooner, and then needs no second proof. */
    private static final long PART_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ShardRuntime runtime;
    private final Collection<RangeSource> ranges;
    private final IntSupplier streamCount;
    private final IntSupplier featureVersion;
    private final CoalescedTask urgentRound;
    private Map<OutgoingStream, StreamRequest.Probe> unansweredProbes = new LinkedHashMap<>();
    private long roundCount;
    private long lastRoundNanos;
    private boolean isRoundScheduled;

    private static final class Round {
        final long number;
        final Map<OutgoingStream, StreamRequest.Probe> probes;
        final long deadlineNanos;
        /** The read index of each pending range that has one. */
        final Map<RangeSource, Long> readIndexes = new LinkedHashMap<>();

        /** The pending ranges that have released all deltas except those of some parts, and the tables of those. */
        final Map<RangeSource, Set<Integer>> awaitedTableIds = new LinkedHashMap<>();

        /** The ranges whose read index is that of a fenced survivor. */
        final Set<RangeSource> fencedSources = new HashSet<>();

        /** Those of them that have released all deltas. */
        final BitSet releasedFencedRanges = new BitSet();

        int pendingCount = 1;
        boolean hasUnsentResult = true;

        Round(long number, Map<OutgoingStream, StreamRequest.Probe> probes, long deadlineNanos) {
            this.deadlineNanos = deadlineNanos;
            this.number = number;
            this.probes = probes;
        }
    }

    /** Creates the rounds of {@code ranges}, a live view of the shard's sources. */
    ProofRounds(
            ShardRuntime runtime, Collection<RangeSource> ranges, IntSupplier streamCount, IntSupplier featureVersion) {
        this.featureVersion = featureVersion;
        this.streamCount = streamCount;
        this.runtime = runtime;
        this.ranges = ranges;
        this.urgentRound = new CoalescedTask(this::scheduleUrgentRound, this::startRound);
        this.lastRoundNanos = runtime.getNowNanos();
    }

    void addProbe(OutgoingStream stream, StreamRequest.Probe probe) {
        unansweredProbes.merge(
                stream,
                probe,
                (earlier, later) -> new StreamRequest.Probe(
                        later.stamp(),
                        earlier.isUrgent() && later.isUrgent(),
                        earlier.needsCursors() || later.needsCursors()));
        if (probe.isUrgent()) {
            urgentRound.requestRun();
        } else if (!isRoundScheduled) {
            isRoundScheduled = true;
            long intervalNanos = Math.clamp(
                    ranges.size() * ROUND_INTERVAL_NANOS_PER_RANGE,
                    StreamTiming.CONFIRMATION_TIMEOUT_NANOS,
                    StreamTiming.PROBE_INTERVAL_NANOS);
            runtime.loop().schedule(Math.max(1, lastRoundNanos + intervalNanos - runtime.getNowNanos()), () -> {
                isRoundScheduled = false;
                startRound();
            });
        }
    }

    private void scheduleUrgentRound(Runnable task) {
        long intervalNanos =
                Math.min((streamCount.getAsInt() - 1) * URGENT_INTERVAL_NANOS_PER_STREAM, MAX_URGENT_INTERVAL_NANOS);
        long delayNanos = lastRoundNanos + intervalNanos - runtime.getNowNanos();
        if (delayNanos > 0) {
            runtime.loop().schedule(delayNanos, task);
        } else {
            runtime.loop().execute(task);
        }
    }

    private void startRound() {
        if (unansweredProbes.isEmpty()) {
            return;
        }
        // A late proof still serves most reads, and tells admission the lag. A read that sent a probe has ended by
        // then.
        boolean isPeriodic = !unansweredProbes.values().stream().allMatch(StreamRequest.Probe::isUrgent);
        long timeoutNanos = isPeriodic ? ServiceLimits.MAX_VIEW_LAG_NANOS : 0;
        Round round = new Round(++roundCount, unansweredProbes, runtime.getNowNanos() + timeoutNanos);
        unansweredProbes = new LinkedHashMap<>();
        lastRoundNanos = runtime.getNowNanos();
        for (RangeSource range : ranges) {
            if (range.hasLiveFeeds()) {
                round.pendingCount++;
                RaftGroup group = range.getReplica().getRaftGroup();
                boolean isFenced = group.isFencedSurvivor();
                group.requestFencedReadIndex(readIndex -> awaitRelease(round, range, readIndex, isFenced));
            }
        }
        finishConfirmation(round);
        scheduleTimeout(round);
    }

    private void awaitRelease(Round round, RangeSource range, long readIndex, boolean isFenced) {
        if (readIndex < 0) {
            finishConfirmation(round);
            return;
        }
        round.readIndexes.put(range, readIndex);
        if (isFenced) {
            round.fencedSources.add(range);
        }
        range.getReplica().awaitViewDeltas(readIndex, isVerified -> {
            round.readIndexes.remove(range);
            round.awaitedTableIds.remove(range);
            if (isVerified && isFenced) {
                round.releasedFencedRanges.set(range.getReplica().getRange());
                round.hasUnsentResult = true;
            } else if (isVerified) {
                range.recordConfirmation(round.number);
                round.hasUnsentResult = true;
            } else if (!range.getReplica().isClosed() && runtime.getNowNanos() - round.deadlineNanos < 0) {
                awaitRelease(round, range, readIndex, isFenced);
                return;
            }
            finishConfirmation(round);
        });
        if (round.readIndexes.containsKey(range)
                && range.getReplica().getIntents().hasIntents()) {
            runtime.loop().schedule(PART_WAIT_NANOS, () -> confirmOtherTables(round, range));
        }
    }

    private void confirmOtherTables(Round round, RangeSource range) {
        Long readIndex = round.readIndexes.get(range);
        if (readIndex == null || !range.getReplica().getIntents().hasIntents()) {
            return;
        }
        range.getReplica().awaitAppliedViewDeltas(readIndex, tableIds -> {
            if (round.readIndexes.containsKey(range)
                    && !tableIds.equals(round.awaitedTableIds.get(range))
                    && (sendsPartialProofs() || hasOtherViews(range, tableIds))) {
                round.awaitedTableIds.put(range, tableIds);
                round.hasUnsentResult = true;
                sendProofsIfAnswered(round);
            }
        });
    }

    private boolean sendsPartialProofs() {
        return featureVersion.getAsInt() >= FeatureVersions.DATA_PATH;
    }

    private static boolean hasOtherViews(RangeSource range, Set<Integer> tableIds) {
        return range.getReplica().getSchema().getSchema().getViews().stream()
                .anyMatch(view -> !tableIds.contains(requireNonNull(view.view()).baseTableId()));
    }

    private void finishConfirmation(Round round) {
        round.pendingCount--;
        sendProofsIfAnswered(round);
    }

    private void sendProofsIfAnswered(Round round) {
        if (round.pendingCount == round.awaitedTableIds.size()) {
            sendProofs(round);
        }
    }

    private void scheduleTimeout(Round round) {
        if (round.pendingCount > 0) {
            runtime.loop().schedule(StreamTiming.CONFIRMATION_TIMEOUT_NANOS, () -> {
                List.copyOf(round.readIndexes.keySet()).forEach(range -> confirmOtherTables(round, range));
                sendProofs(round);
                scheduleTimeout(round);
            });
        }
    }

    private void sendProofs(Round round) {
        if (!round.hasUnsentResult) {
            return;
        }
        round.hasUnsentResult = false;
        BitSet exceptedRanges = new BitSet();
        BitSet leaderlessRanges = new BitSet();
        Schema newestSchema = Schema.EMPTY;
        for (RangeSource range : ranges) {
            if (range.hasLiveFeeds() && range.getConfirmedRound() < round.number) {
                exceptedRanges.set(range.getReplica().getRange());
            }
            if (range.getReplica().getRaftGroup().getLeaderId() == ShardRuntime.NO_NODE) {
                leaderlessRanges.set(range.getReplica().getRange());
            }
            Schema schema = range.getReplica().getSchema().getSchema();
            newestSchema = schema.version() > newestSchema.version() ? schema : newestSchema;
        }
        BitSet unansweredRanges = (BitSet) exceptedRanges.clone();
        BitSet partialRanges = new BitSet();
        BitSet fencedRanges = (BitSet) round.releasedFencedRanges.clone();
        Set<Integer> awaitedViewIds = new TreeSet<>();
        round.awaitedTableIds.forEach((range, tableIds) -> {
            if (!round.fencedSources.contains(range)) {
                unansweredRanges.clear(range.getReplica().getRange());
            }
            partialRanges.set(range.getReplica().getRange());
            for (int tableId : tableIds) {
                range.getReplica()
                        .getSchema()
                        .getViewsOf(tableId)
                        .forEach(view -> awaitedViewIds.add(view.getView().id()));
            }
        });
        for (Map.Entry<OutgoingStream, StreamRequest.Probe> probe : round.probes.entrySet()) {
            if (probe.getValue().needsCursors()) {
                probe.getKey().sendCursors(runtime.getNowNanos());
            }
            ProbeStamp stamp = probe.getValue().stamp();
            List<Integer> alteredViewIds = listAlteredViews(newestSchema, stamp.schemaVersion());
            probe.getKey()
                    .getSender()
                    .sendNow(new StreamEvent.Proof(stamp, exceptedRanges, alteredViewIds, leaderlessRanges));
            if (!unansweredRanges.equals(exceptedRanges)) {
                List<Integer> exceptedViewIds = Stream.concat(alteredViewIds.stream(), awaitedViewIds.stream())
                        .distinct()
                        .toList();
                probe.getKey()
                        .getSender()
                        .sendNow(new StreamEvent.Proof(stamp, unansweredRanges, exceptedViewIds, leaderlessRanges));
            }
            StreamSender sender = probe.getKey().getSender();
            if (sendsPartialProofs() && !partialRanges.isEmpty()) {
                sender.sendNow(new StreamEvent.PartialProof(stamp, partialRanges, alteredViewIds, false));
            }
            if (!fencedRanges.isEmpty()) {
                sender.sendNow(new StreamEvent.PartialProof(stamp, fencedRanges, alteredViewIds, true));
            }
        }
    }

    private static List<Integer> listAlteredViews(Schema schema, long knownVersion) {
        if (knownVersion >= schema.version()) {
            return List.of();
        }
        return schema.getViews().stream()
                .map(Table::id)
                .filter(viewId -> schema.isPlanStale(viewId, knownVersion))
                .toList();
    }
}
