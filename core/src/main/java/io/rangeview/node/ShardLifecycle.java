package io.rangeview.node;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.JobState;
import io.rangeview.coordinator.admission.ReplayMonitor;
import io.rangeview.flow.CompilerPriorityPolicy;
import io.rangeview.flow.Connectivity;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.LoadReport;
import io.rangeview.flow.NodePhase;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.flow.ServiceRamp;
import io.rangeview.runtime.JitCompiler;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.ReplicaHost;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Takes one shard through the {@link NodePhase}s. Only latency depends on them, so every wait is bounded. It runs on the shard's event
 * loop. See journal/design/planned-events.md.
 *
 * <p>A shard that has been paused, or cut off twice within a minute, is likely to fail again. It takes no leadership during a hold-down
 * time, and after a pause no new connection either, because it could not refuse their requests in the next pause.
 *
 * <p>A new node has no load until it gets ranges. It accepts clients at once, and leaderships gradually from then on.
 *
 * <p>A shard declines work only while a majority of the nodes is in full service.
 */
final class ShardLifecycle {
    /** The default timeout of drivers. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MAX_HOLD_DOWN_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FLAP_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** The time after a pause in which the peers connect again. */
    private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardRuntime runtime;
    private final BooleanSupplier isReceivingRanges;
    private final ReplayMonitor replayMonitor;
    private final RecoveryGate recoveryGate;
    private final Connectivity connectivity;
    private final LoadDirectory loads;
    private final WriteLoadMeter writeLoad;
    private final JitCompiler compiler;
    private final CompilerPriorityPolicy compilerPriority;
    private final ServiceRamp ramp = new ServiceRamp();
    private final CompletableFuture<Void> clientReadiness = new CompletableFuture<>();
    private boolean isWarmEnoughForClients;
    private boolean isWarm;
    private boolean isCodeCold = true;
    private boolean isStopping;
    private boolean wasIsolated;
    private boolean hasJobOrMove;
    private long returnNanos;
    private long holdDownEndNanos;
    private volatile long lastTickNanos;
    private volatile boolean hasServingPeers;
    private volatile boolean defersConnections;

    ShardLifecycle(
            ShardRuntime runtime,
            ReplayMonitor replayMonitor,
            RecoveryGate recoveryGate,
            Connectivity connectivity,
            LoadDirectory loads,
            ReplicaHost replicas,
            BooleanSupplier isReceivingRanges,
            JitCompiler compiler) {
        this.runtime = runtime;
        this.replayMonitor = replayMonitor;
        this.recoveryGate = recoveryGate;
        this.connectivity = connectivity;
        this.loads = loads;
        this.writeLoad = new WriteLoadMeter(runtime, replicas);
        this.compiler = compiler;
        this.compilerPriority = new CompilerPriorityPolicy(runtime.getNowNanos(), compiler::setPriority);
        this.isReceivingRanges = isReceivingRanges;
        this.lastTickNanos = runtime.getNowNanos();
        this.holdDownEndNanos = lastTickNanos;
        this.returnNanos = lastTickNanos - FLAP_INTERVAL_NANOS;
    }

    /** Returns a future that completes when the shard first accepts clients. Any thread may call this. */
    CompletableFuture<Void> getClientReadiness() {
        return clientReadiness;
    }

    /** Returns whether new client connections should wait. Any thread may call this, also before the first tick after a pause. */
    boolean defersConnections() {
        return hasServingPeers && (runtime.getNowNanos() - lastTickNanos >= MIN_PAUSE_NANOS || defersConnections);
    }

    void startStopping() {
        isStopping = true;
    }

    /** An archive job never ends, so it does not count. */
    void handleMetadataChange(ClusterMetadata metadata) {
        hasJobOrMove =
                metadata.jobs().stream().anyMatch(job -> job.state() == JobState.RUNNING && !job.isUnfinishedArchive())
                        || metadata.ranges().stream().anyMatch(range -> range.move() != null);
    }

    /** Call it every {@link LoadDirectory#TICK_NANOS}. Returns the shard's report. */
    LoadReport handleTick(long viewLagNanos, long queueNanos) {
        long nowNanos = runtime.getNowNanos();
        long elapsedNanos = nowNanos - lastTickNanos;
        connectivity.updateState();
        if (replayMonitor.getCompletion().isDone()) {
            detectReturn(nowNanos, elapsedNanos);
        }
        lastTickNanos = nowNanos;
        if (nowNanos - returnNanos >= RECONNECTION_NANOS) {
            hasServingPeers = connectivity.isMajority(this::isServingPeer);
        }
        boolean isHeldDown = hasServingPeers && holdDownEndNanos - nowNanos > 0;
        if (!isHeldDown) {
            holdDownEndNanos = nowNanos;
            defersConnections = false;
        }
        boolean isReplaying = replayMonitor.pollReplay();
        boolean awaitsFirstLoad = ramp.isFinished() && isCodeCold && isReceivingRanges.getAsBoolean();
        if (!ramp.isFinished() || awaitsFirstLoad) {
            writeLoad.takeSample(isReplaying);
        }

        if (awaitsFirstLoad && writeLoad.isHigh()) {

            ramp.restart();
        }
        if (!ramp.isFinished() && !isReplaying && !isHeldDown) {
            advanceRamp(elapsedNanos, viewLagNanos);
        }
        if (!clientReadiness.isDone() && recoveryGate.pollGate(nowNanos, isReplaying) && isWarmEnoughForClients) {
            clientReadiness.complete(null);
        }
        NodePhase phase = getPhase(isReplaying);
        if (runtime.shardIndex() == 0) {
            compilerPriority.addSample(nowNanos, hasJobOrMove, isWarm && ramp.isFinished(), viewLagNanos + queueNanos);
        }
        return new LoadReport(
                viewLagNanos,
                phase,
                phase.isOutOfService() || connectivity.isIsolated() ? 0 : ramp.getLeadershipPercent());
    }

    private NodePhase getPhase(boolean isReplaying) {
        if (isStopping) {
            return NodePhase.STOPPING;
        }
        if (isReplaying) {
            return replayMonitor.getCompletion().isDone() ? NodePhase.RETURNING : NodePhase.REPLAYING;
        }
        return isWarm ? NodePhase.SERVING : NodePhase.WARMING_UP;
    }

    private void detectReturn(long nowNanos, long elapsedNanos) {
        if (elapsedNanos >= MIN_PAUSE_NANOS) {
            defersConnections = true;
            handleReturn(nowNanos, Math.min(elapsedNanos * 3 / 2, MAX_HOLD_DOWN_NANOS));
        } else if (wasIsolated && !connectivity.isIsolated() && nowNanos - returnNanos >= RECONNECTION_NANOS) {
            hasServingPeers = true; // Until their reports have arrived.
            handleReturn(nowNanos, nowNanos - returnNanos < FLAP_INTERVAL_NANOS ? MAX_HOLD_DOWN_NANOS : 0);
        }
        wasIsolated = connectivity.isIsolated();
    }

    private void handleReturn(long nowNanos, long holdDownNanos) {
        returnNanos = nowNanos;
        holdDownEndNanos = nowNanos + holdDownNanos;
        replayMonitor.restart();
        writeLoad.reset();
        ramp.restart();
    }

    private void advanceRamp(long elapsedNanos, long viewLagNanos) {
        if (writeLoad.isHigh()) {
            ramp.advance(
                    elapsedNanos,
                    (isCodeCold && compiler.isBusy()) || viewLagNanos >= ServiceLimits.MAX_QUEUE_DELAY_NANOS);
            isCodeCold &= !ramp.isFinished();
        } else {
            ramp.finish();
        }

        isWarm |= ramp.isFinished();
        isWarmEnoughForClients |= ramp.acceptsClients() || !hasServingPeers;
    }

    private boolean isServingPeer(long nodeId) {
        return nodeId != runtime.nodeId() && connectivity.hasWorkingLink(nodeId) && loads.isInFullService(nodeId);
    }
}
