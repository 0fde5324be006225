package io.rangeview.cluster.metadata;

import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.rpc.RpcChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends this node's commands to the leader, one {@link CommandBatch} at a time, and resends it until the local state
 * shows its outcome. A batch is a notification and not a call, because a leader can fail between committing and responding, and its
 * id is part of the log entry. Not thread-safe.
 */
final class CommandForwarder {
    static final Duration TIMEOUT = Duration.ofSeconds(10);
    static final int MAX_BATCH_COMMANDS = 1024;

    private static final int MAX_QUEUED_COMMANDS = 4096;
    private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Request(MetadataCommand command, CompletableFuture<CommandResult> future, long deadlineNanos) {}

    private final ShardRuntime runtime;
    private final RpcChannel<MetadataMessage> channel;
    private final MetadataReplica replica;
    private final CoalescedTask advanceTask;
    private final Deque<Request> queue = new ArrayDeque<>();
    private final List<Request> inFlight = new ArrayList<>();
    private long sequence;
    private long batchId;
    private long sentLeaderId;
    private long resendAtNanos;

    CommandForwarder(ShardRuntime runtime, RpcChannel<MetadataMessage> channel, MetadataReplica replica) {
        this.runtime = runtime;
        this.channel = channel;
        this.replica = replica;
        this.advanceTask = new CoalescedTask(runtime.loop(), this::advanceBatch);
    }

    void submitCommand(MetadataCommand command, CompletableFuture<CommandResult> future) {
        if (queue.size() >= MAX_QUEUED_COMMANDS) {
            future.completeExceptionally(
                    new RejectedExecutionException(MAX_QUEUED_COMMANDS + " metadata commands are already queued"));
            return;
        }
        queue.add(new Request(command, future, runtime.getNowNanos() + TIMEOUT.toNanos()));
        advanceTask.requestRun();
    }

    /** Submits {@code command} for a caller on the event loop, and runs {@code callback} after any outcome. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    void submitCommand(MetadataCommand command, Runnable callback) {
        CompletableFuture<CommandResult> future = new CompletableFuture<>();
        future.whenComplete((_, _) -> runtime.loop().execute(callback));
        submitCommand(command, future);
    }

    void handleTick() {
        while (!queue.isEmpty() && failIfExpired(queue.element())) {
            queue.remove();
        }
        inFlight.forEach(this::failIfExpired);
        if (inFlight.stream().allMatch(request -> request.future().isDone())) {
            inFlight.clear();
        }
        advanceBatch();
    }

    /** Completes the batch in flight if it was applied, and sends or resends a batch if that is due. */
    void advanceBatch() {
        MetadataSnapshot durable = replica.getDurable();
        if (durable == null) {
            return;
        }
        Session session = durable.state().getSession(runtime.nodeId());
        if (!inFlight.isEmpty() && session.batchId() == batchId) {
            for (int index = 0; index < inFlight.size(); index++) {
                inFlight.get(index).future().complete(session.getResult(index));
            }
            inFlight.clear();
        }
        if (inFlight.isEmpty()) {
            if (queue.isEmpty()) {
                return;
            }
            while (!queue.isEmpty() && inFlight.size() < MAX_BATCH_COMMANDS) {
                inFlight.add(queue.remove());
            }
            batchId = runtime.random().nextLong(1, Long.MAX_VALUE);
            sequence = 0;
        }
        boolean isResendDue = replica.getLeaderId() != sentLeaderId || runtime.getNowNanos() - resendAtNanos >= 0;
        if (isResendDue || sequence != session.sequence() + 1) {
            sequence = session.sequence() + 1;
            sendBatch();
        }
    }

    private void sendBatch() {
        sentLeaderId = replica.getLeaderId();
        resendAtNanos = runtime.getNowNanos() + RESEND_NANOS;
        if (sentLeaderId != ShardRuntime.NO_NODE) {
            List<MetadataCommand> commands =
                    inFlight.stream().map(Request::command).toList();
            channel.sendNotification(
                    sentLeaderId,
                    new MetadataMessage.Submit(new CommandBatch(runtime.nodeId(), sequence, batchId, commands)));
        }
    }

    private boolean failIfExpired(Request request) {
        if (runtime.getNowNanos() - request.deadlineNanos() < 0) {
            return false;
        }
        request.future()
                .completeExceptionally(new TimeoutException("the metadata group did not confirm "
                        + request.command().getClass().getSimpleName() + " within " + TIMEOUT.toSeconds()
                        + " s; the command may still apply"));
        return true;
    }
}
