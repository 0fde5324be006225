package io.rangeview.cli.chaos;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.ReplicationRequest;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cluster.ReplicaLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts a round's {@link Activity}, slowed down so that the fault meets it, and later waits for its end. */
final class ActivityRunner {
    private static final Duration COPY_CHUNK_DELAY = Duration.ofMillis(500);

    private final RoundContext context;
    private final ChaosCluster cluster;
    private final Timeline timeline;
    private final Workload workload;
    private final Activity activity;
    private final ShipmentView view;
    private @Nullable JobStatus job;
    private @Nullable ReplicaLayout originalLayout;
    private long layoutMetadataVersion;

    ActivityRunner(RoundContext context) {
        this.context = context;
        this.cluster = context.cluster();
        this.timeline = context.timeline();
        this.workload = context.workload();
        this.activity = context.round().activity();
        this.view = context.random().nextBoolean() ? ShipmentView.BY_DRIVER : ShipmentView.BY_DEPOT;
    }

    void startActivity() throws IOException, InterruptedException {
        switch (activity) {
            case TRAFFIC -> {}
            case BUILD -> startBuild();
            case REBUILD -> startRebuild();
            case REPAIR -> {
                timeline.beginInterval(Promise.P4);
                job = new Repairs(cluster, timeline).startRepair(false);
                timeline.recordEvent(JobReports.describeProgress(job));
            }
            case RESTORE -> startRestore();
            case LAYOUT_CHANGE -> startLayoutChange();
        }
    }

    /** Returns whether the activity was a repair that found drift. */
    boolean finishActivity() throws InterruptedException {
        setCopyChunkDelay(Duration.ZERO);
        if (activity == Activity.BUILD) {
            workload.waitUntilViewReadable(view, ChaosCluster.STEP_TIMEOUT);
            workload.markViewBuilt(view);
            timeline.recordEvent(view.getTableName() + " is readable");
        }
        if (originalLayout != null) {
            waitForLayout();
            setLayout(originalLayout);
            waitForLayout();
        }
        boolean hasDrift = job != null && Repairs.hasDrift(new Repairs(cluster, timeline).waitUntilDone(job));
        timeline.endInterval(Promise.P4);
        return hasDrift && activity == Activity.REPAIR;
    }

    private void startBuild() throws InterruptedException {
        setCopyChunkDelay(COPY_CHUNK_DELAY);
        context.viewAbsences().recreateView(view, () -> workload.dropView(view), () -> workload.createView(view));
        workload.startReadingBuildingView(view);
        context.sleepBetween(0, 1);
        recordProgress();
    }

    private void startRebuild() throws InterruptedException {
        setCopyChunkDelay(COPY_CHUNK_DELAY);
        timeline.beginInterval(Promise.P4);
        var request = new JobRequest(RoundContext.KEYSPACE + "." + view.getTableName(), null, null, false);
        job = cluster.createClient().connectToLiveNode().startRebuild(request);
        context.sleepBetween(0, 2);
        recordProgress();
    }

    private void startRestore() throws IOException, InterruptedException {
        LocalNode node = context.restoredNode();
        setCopyChunkDelay(COPY_CHUNK_DELAY);
        timeline.beginInterval(Promise.P5);
        context.killNodes(List.of(node));
        DataFiles.deleteContent(node.getDataDirectory());
        timeline.recordEvent("node" + node.number() + ": emptied the data directory");
        context.startNodes(List.of(node));
        context.sleepBetween(0, 2);
        recordProgress();
    }

    private void startLayoutChange() throws InterruptedException {
        originalLayout = cluster.getLayout();
        List<ReplicaLayout> otherLayouts = Stream.of(
                        ReplicaLayout.THREE_REPLICAS, ReplicaLayout.FIVE_REPLICAS, ReplicaLayout.TWO_WITNESSES)
                .filter(layout -> !layout.equals(originalLayout))
                .toList();
        setCopyChunkDelay(COPY_CHUNK_DELAY);
        setLayout(otherLayouts.get(context.random().nextInt(otherLayouts.size())));
        context.sleepBetween(0, 2);
        recordProgress();
    }

    private void setLayout(ReplicaLayout layout) throws InterruptedException {
        var request = new ReplicationRequest(layout.replicaCount(), layout.witnessCount());
        cluster.callNode(
                context.listOtherNodes().getFirst(),
                client ->
                        layoutMetadataVersion = client.setReplicaLayout(request).metadataVersion());
        timeline.recordEvent("changing to " + layout.describeCounts());
    }

    private void waitForLayout() throws InterruptedException {
        ClusterStatus finalStatus = cluster.waitForStatus(
                "every range has the new layout",
                status -> status.metadataVersion() >= layoutMetadataVersion
                                && status.replication().unfinishedRangeCount() == 0
                        ? Optional.empty()
                        : Optional.of(status.replication().unfinishedRangeCount() + " ranges remain"));
        timeline.checkPromise(
                Promise.RECOVERY,
                true,
                "every range has " + finalStatus.replication().getLayout().describeCounts());
    }

    /** Shows in the timeline whether the activity is still under way when the fault begins. */
    private void recordProgress() throws InterruptedException {
        ClusterStatus status = cluster.waitForStatus("a node answers", _ -> Optional.empty());
        long moveCount = status.ranges().stream()
                .filter(range -> !range.moveTarget().isEmpty())
                .count();
        List<String> jobs = status.jobs().stream()
                .filter(other -> !other.hasEnded())
                .map(JobReports::describeProgress)
                .toList();
        timeline.recordEvent("under way: " + moveCount + " replica moves, jobs " + jobs);
    }

    private void setCopyChunkDelay(Duration delay) throws InterruptedException {
        for (LocalNode node : cluster.listStartedNodes()) {
            cluster.callNode(node, client -> client.setCopyChunkDelay(delay));
        }
    }
}
