package io.rangeview.admin.service;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.ViewLag;
import io.rangeview.node.NodeStatus;
import io.rangeview.node.PartitionReport;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.RangeMigration;
import io.rangeview.view.subscriber.SegmentCounts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Makes a {@link FakeNode} a member of 300 nodes with 4,096 ranges. One node is down, and the first rack has rebuilt one
 * quarter of the base ranges. Every name that a user can choose contains {@link #HOSTILE_NAME}.
 */
final class LargeCluster {
    static final String HOSTILE_NAME = "<img src=x onerror=\"alert(1)\">\\";
    static final int NODE_COUNT = 300;
    static final int RANGE_COUNT = 4096;
    static final long DOWN_NODE_ID = 8;

    private static final int NODES_PER_RACK = NODE_COUNT / 3;

    private LargeCluster() {}

    static FakeNode createNode() {
        FakeNode node = new FakeNode();
        Schema schema = node.getMetadata().schema();
        Table view = schema.findTable(FakeNode.VIEW_ID);
        Table renamedView = new Table(
                view.id(), "ks", HOSTILE_NAME, view.partitionKey(), List.of(), List.of(), Map.of(), view.view());
        List<Member> members = LongStream.rangeClosed(1, NODE_COUNT)
                .mapToObj(LargeCluster::createMember)
                .toList();
        List<RangePlacement> ranges = IntStream.range(0, RANGE_COUNT)
                .mapToObj(LargeCluster::placeRange)
                .toList();
        node.metadataOverride = new ClusterMetadata(
                1,
                new ClusterIdentity(new UUID(1, 2), HOSTILE_NAME, RANGE_COUNT, 1, NODE_COUNT),
                members,
                ranges,
                schema.withTables(List.of(schema.findTable(1), renamedView)),
                createJobs(),
                List.of(),
                List.of(createLostNode()),
                JobTotals.ZERO);
        members.forEach(member -> node.statuses.put(member.getId(), createStatus(member.getId(), ranges)));
        node.statuses.remove(DOWN_NODE_ID);
        return node;
    }

    private static Member createMember(long nodeId) {
        String address = "127.0." + nodeId / 100 + "." + (nodeId % 100 + 1);
        String rack = (nodeId - 1) % 3 + HOSTILE_NAME;
        return new Member(
                new NodeInfo(nodeId, rack, address, address, 7000, 9042, 7180), (int) nodeId, MemberState.ACTIVE);
    }

    private static RemovedNode createLostNode() {
        NodeInfo info = createMember(NODE_COUNT + 1).info();
        return new RemovedNode(info.id(), false, info, System.currentTimeMillis() - TimeUnit.HOURS.toMillis(80));
    }

    private static RangePlacement placeRange(int range) {
        long firstNodeId = 3L * (range % NODES_PER_RACK) + 1;
        List<Long> replicas = List.of(firstNodeId, firstNodeId + 1, firstNodeId + 2);
        return new RangePlacement(1, 1, replicas, replicas, null);
    }

    /** A running rebuild; and a full repair that fixed drift, which eight other jobs have followed. */
    private static List<Job> createJobs() {
        JobTotals drift = new JobTotals(List.of(5), 2, 40, 0);
        List<Job> jobs = new ArrayList<>(List.of(createRebuild(), createEndedRepair(2, 0, false, false, drift)));
        IntStream.rangeClosed(3, 6).forEach(id -> jobs.add(createEndedRepair(id, 5, false, true, JobTotals.ZERO)));
        jobs.add(createEndedRepair(7, 0, true, false, new JobTotals(List.of(), 1, 0, 0)));
        jobs.add(createEndedRepair(8, RANGE_COUNT - 1, false, false, JobTotals.ZERO));
        jobs.add(createEndedRepair(9, 0, true, false, JobTotals.ZERO));
        jobs.add(createFailedBackup());
        return jobs;
    }

    private static Job createFailedBackup() {
        BackupOptions options = new BackupOptions("/backups/" + HOSTILE_NAME, "first", null, null, false);
        JobSpecification specification = JobSpecification.createBackupJob(JobKind.BACKUP, RANGE_COUNT, options, false);
        long endMillis = System.currentTimeMillis();
        return new Job(
                10,
                specification,
                false,
                JobState.FAILED,
                0,
                Map.of(),
                endMillis - 1000,
                endMillis,
                JobTotals.ZERO,
                "cannot write " + HOSTILE_NAME);
    }

    private static Job createEndedRepair(
            long id, int firstRange, boolean isDryRun, boolean isAutomatic, JobTotals totals) {
        JobSpecification specification =
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, firstRange, RANGE_COUNT - 1, isDryRun);
        long endMillis = System.currentTimeMillis() - TimeUnit.MINUTES.toMillis(10 - id);
        return new Job(
                id, specification, isAutomatic, JobState.DONE, 1, Map.of(), endMillis - 1000, endMillis, totals, null);
    }

    private static Job createRebuild() {
        JobSpecification specification =
                new JobSpecification(JobKind.REBUILD, FakeNode.VIEW_ID, 0, RANGE_COUNT - 1, false);
        JobProgress progress =
                new JobProgress(0, false, RANGE_COUNT / 4, RANGE_COUNT, List.of(), List.of(), 0, 0, 0, null);
        long startMillis = System.currentTimeMillis() - TimeUnit.MINUTES.toMillis(10);
        return new Job(
                1,
                specification,
                false,
                JobState.RUNNING,
                0,
                Map.of(1L, progress),
                startMillis,
                0,
                JobTotals.ZERO,
                null);
    }

    private static NodeStatus createStatus(long nodeId, List<RangePlacement> ranges) {
        BitSet heldRanges = new BitSet();
        IntStream.range(0, RANGE_COUNT)
                .filter(range -> ranges.get(range).isHeldBy(nodeId))
                .forEach(heldRanges::set);
        boolean isRebuilding = nodeId % 3 == 1;
        int finishedTaskCount = isRebuilding ? RANGE_COUNT / 4 : RANGE_COUNT;
        SegmentCounts counts = new SegmentCounts(RANGE_COUNT);
        for (int baseRange = finishedTaskCount; baseRange < RANGE_COUNT; baseRange++) {
            counts.addSegments(SegmentCounts.Condition.BUILDING, baseRange, heldRanges);
        }
        NodeStatus.View view = new NodeStatus.View(
                FakeNode.VIEW_ID,
                heldRanges.cardinality(),
                isRebuilding ? List.of() : heldRanges.stream().boxed().toList(),
                250,
                RANGE_COUNT,
                finishedTaskCount,
                List.of(),
                counts.listBlocks(),
                0,
                ViewLag.EMPTY);
        List<NodeStatus.Replica> replicas = heldRanges.stream()
                .mapToObj(range -> new NodeStatus.Replica(
                        range, true, false, ranges.get(range).replicas().getFirst(), 5, 5))
                .toList();
        PartitionReport partitions = new PartitionReport(
                List.of(new PartitionReport.Busy(HOSTILE_NAME, "id = '" + HOSTILE_NAME + "'", 1, Access.VIEW_READ, 10)),
                List.of(new PartitionReport.Large(
                        HOSTILE_NAME, "id = '" + HOSTILE_NAME + "'", 1, 10_000_000, 3L << 30)));
        return new NodeStatus(
                nodeId,
                1,
                replicas,
                List.of(),
                List.of(view),
                Map.of(),
                Map.of(),
                partitions,
                1L << 40,
                1L << 41,
                NodeStatus.ClockState.EXACT,
                true,
                new NodeStatus.ProcessState("1.2.3", 0, 0, 0)
                        .withMigration(nodeId == 1 ? new RangeMigration(true, 3, 38) : null),
                nodeId == 1 ? List.of(new NodeFailure(DOWN_NODE_ID, 60_000, 240_000L)) : List.of(),
                false,
                Map.of(),
                List.of(),
                NodeStatus.MaintenanceState.UNKNOWN);
    }
}
