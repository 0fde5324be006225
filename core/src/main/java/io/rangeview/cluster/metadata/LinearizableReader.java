package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;

/** Serves reads that wait until the durable state has reached a Raft read index. Not thread-safe. */
final class LinearizableReader {
    private static final int MAX_PENDING_READS = 16_384;
    private static final long NO_INDEX = -1;

    private static final class Read {
        final CompletableFuture<ClusterMetadata> future;
        final long deadlineNanos;
        long index = NO_INDEX;
        boolean isRequesting;

        Read(CompletableFuture<ClusterMetadata> future, long deadlineNanos) {
            this.future = future;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final ShardRuntime runtime;
    private final MetadataReplica replica;
    private final CoalescedTask completeTask;
    private final List<Read> reads = new ArrayList<>();

    LinearizableReader(ShardRuntime runtime, MetadataReplica replica) {
        this.runtime = runtime;
        this.replica = replica;
        this.completeTask = new CoalescedTask(runtime.loop(), this::completeReads);
    }

    void startRead(CompletableFuture<ClusterMetadata> future) {
        if (reads.size() >= MAX_PENDING_READS) {
            future.completeExceptionally(
                    new RejectedExecutionException(MAX_PENDING_READS + " metadata reads are already pending"));
            return;
        }
        Read read = new Read(future, runtime.getNowNanos() + CommandForwarder.TIMEOUT.toNanos());
        reads.add(read);
        requestIndex(read);
    }

    /** Retries, completes and expires the pending reads. */
    void advanceReads() {
        reads.forEach(this::requestIndex);
        completeReads();
    }

    private void requestIndex(Read read) {
        RaftGroup group = replica.getGroup();
        if (group == null || read.isRequesting || read.index != NO_INDEX) {
            return;
        }
        read.isRequesting = true;
        group.requestReadIndex(index -> {
            read.isRequesting = false;
            read.index = index;
            completeTask.requestRun();
        });
    }

    private void completeReads() {
        MetadataSnapshot durable = replica.getDurable();
        for (Read read : reads) {
            if (durable != null && read.index != NO_INDEX && durable.position().index() >= read.index) {
                read.future.complete(durable.getMetadata());
            } else if (runtime.getNowNanos() - read.deadlineNanos >= 0) {
                read.future.completeExceptionally(
                        new TimeoutException("no majority of the metadata group answered within "
                                + CommandForwarder.TIMEOUT.toSeconds() + " s"));
            }
        }
        reads.removeIf(read -> read.future.isDone());
    }
}
