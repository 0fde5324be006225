package io.rangeview.table.replica;

import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.Store;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the rows of a shard's proposed writes while they are replicated, so that their leader's apply does not wait for the
 * disk. It uses the foreground workers, which are awake anyway. See journal/design/base-reads.md.
 */
final class ProposalPrefetcher {
    private static final int MAX_RUNNING_TASKS = 4;
    private static final int MAX_PROPOSALS_PER_TASK = 256;

    private final WorkerPool workers;
    private final Store store;
    private final CoalescedTask dispatcher;
    private List<Proposal> proposals = new ArrayList<>();
    private int runningTaskCount;

    private record Proposal(byte[] command, RangeSchema schema) {}

    ProposalPrefetcher(ShardRuntime runtime, Store store) {
        this.workers = runtime.foregroundWorkers();
        this.store = store;
        this.dispatcher = new CoalescedTask(runtime.loop(), this::dispatchTask);
    }

    void addProposal(byte[] command, RangeSchema schema) {
        if (runningTaskCount < MAX_RUNNING_TASKS && proposals.size() < MAX_PROPOSALS_PER_TASK && store.hasSlowReads()) {
            proposals.add(new Proposal(command, schema));
            dispatcher.requestRun();
        }
    }

    private void dispatchTask() {
        List<Proposal> taskProposals = proposals;
        proposals = new ArrayList<>();
        runningTaskCount++;
        workers.run(() -> prefetchRows(taskProposals), () -> runningTaskCount--);
    }

    private void prefetchRows(List<Proposal> taskProposals) {
        ReadSet reads = new ReadSet();
        taskProposals.forEach(proposal -> reads.addCommand(proposal.command(), proposal.schema()));
        store.prefetchRows(reads.listRowKeys());
    }
}
