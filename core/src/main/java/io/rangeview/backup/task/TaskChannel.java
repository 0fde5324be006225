package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Json;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcEndpoint;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Task}s on other nodes, and runs theirs. The caller repeats a request every second, and each is answered with
 * the result or with "running". Either side gives a task up after {@link #TIMEOUT_NANOS} without a message.
 */
public final class TaskChannel {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcEndpoint endpoint;
    private final BiFunction<Task, Steps, CompletableFuture<TaskResult>> executor;
    private final Map<Long, Call> callsById = new TreeMap<>();
    private final Map<Long, Execution> executionsById = new TreeMap<>();

    /** It has no result or failure while the task runs. */
    private record Answer(@Nullable TaskResult result, BackupException.@Nullable Kind failureKind, String failure)
            implements ProtobufMessage {
        static Answer createAnswer(@Nullable TaskResult result, @Nullable Throwable failure) {
            BackupException cause = failure == null ? null : BackupException.fromFailure(failure);
            return cause == null
                    ? new Answer(result, null, "")
                    : new Answer(null, cause.getKind(), String.valueOf(cause.getMessage()));
        }
    }

    private record Request(String taskType, byte[] taskJson) implements ProtobufMessage {
        Task decodeTask() {
            Class<?> type = Arrays.stream(Task.class.getPermittedSubclasses())
                    .filter(subclass -> subclass.getSimpleName().equals(taskType))
                    .findFirst()
                    .orElseThrow();
            return Json.decode(taskJson, type.asSubclass(Task.class));
        }
    }

    private static final class Call {
        final long id;
        final RpcRoute route;
        final Request request;
        final CompletableFuture<TaskResult> future = new CompletableFuture<>();
        long lastAnswerNanos;

        Call(long id, RpcRoute route, Request request, long nowNanos) {
            this.id = id;
            this.route = route;
            this.request = request;
            this.lastAnswerNanos = nowNanos;
        }
    }

    private static final class Execution {
        Answer answer = Answer.createAnswer(null, null);
        long lastRequestNanos;
    }

    public TaskChannel(
            ShardRuntime runtime,
            Transport transport,
            BiFunction<Task, Steps, CompletableFuture<TaskResult>> executor) {
        this.runtime = runtime;
        this.transport = transport;
        this.executor = executor;
        this.endpoint = new RpcEndpoint(runtime.nodeId(), transport, Channel.BACKUP);
        endpoint.setListeners(this::handleRequest, this::handleAnswer);
    }

    public boolean isReachable(long nodeId) {
        return transport.isReachable(nodeId);
    }

    /** Runs {@code task} on {@code nodeId}, which may be this node, unless {@code steps} are cancelled first. */
    public CompletableFuture<TaskResult> runTask(long nodeId, Task task, Steps steps) {
        return startCall(RpcRoute.createDirect(nodeId), task, steps);
    }

    /** As {@link #runTask}, with all messages passing through {@code relayId}. */
    public CompletableFuture<TaskResult> relayTask(long relayId, long nodeId, Task task, Steps steps) {
        return startCall(new RpcRoute(relayId, nodeId), task, steps);
    }

    private CompletableFuture<TaskResult> startCall(RpcRoute route, Task task, Steps steps) {
        Request request = new Request(task.getClass().getSimpleName(), Json.encode(task));
        Call call = new Call(runtime.random().nextLong(), route, request, runtime.getNowNanos());
        callsById.put(call.id, call);
        pollCall(call, steps);
        return steps.awaitResult(call.future);
    }

    private void pollCall(Call call, Steps steps) {
        if (call.future.isDone()) {
            return;
        }
        if (steps.isCancelled()
                || !isReachable(call.route.peerId())
                || runtime.getNowNanos() - call.lastAnswerNanos >= TIMEOUT_NANOS) {
            callsById.remove(call.id);
            call.future.completeExceptionally(
                    BackupException.createUnavailable("node " + call.route.nodeId() + " does not answer"));
            return;
        }
        endpoint.sendRequest(call.route, call.id, call.request);
        runtime.loop().schedule(POLL_INTERVAL_NANOS, () -> pollCall(call, steps));
    }

    private void handleAnswer(long callId, ByteReader reader) {
        Answer answer = ProtobufMessage.readMessage(reader, Answer.class);
        Call call = callsById.get(callId);
        if (call == null) {
            return;
        }
        call.lastAnswerNanos = runtime.getNowNanos();
        if (answer.result() != null) {
            call.future.complete(answer.result());
        } else if (answer.failureKind() != null) {
            call.future.completeExceptionally(new BackupException(answer.failureKind(), answer.failure()));
        }
        if (call.future.isDone()) {
            callsById.remove(callId);
        }
    }

    private void handleRequest(RpcEndpoint.Caller caller, ByteReader reader) {
        if (caller.isUndeliverable()) {
            endpoint.sendResponse(
                    caller,
                    Answer.createAnswer(null, BackupException.createUnavailable("the node does not answer its relay")));
            return;
        }
        Request request = ProtobufMessage.readMessage(reader, Request.class);
        long callId = caller.callId();
        Execution running = executionsById.get(callId);
        if (running != null) {
            running.lastRequestNanos = runtime.getNowNanos();
            endpoint.sendResponse(caller, running.answer);
            return;
        }
        Execution execution = new Execution();
        execution.lastRequestNanos = runtime.getNowNanos();
        executionsById.put(callId, execution);
        Steps steps = new Steps(runtime);
        expireExecution(callId, execution, steps);
        var _ = CompletableFuture.completedFuture(request)
                .thenCompose(_ -> executor.apply(request.decodeTask(), steps))
                .whenComplete((result, failure) -> {
                    execution.answer = Answer.createAnswer(result, failure);
                    endpoint.sendResponse(caller, execution.answer);
                });
    }

    private void expireExecution(long callId, Execution execution, Steps steps) {
        long remainingNanos = execution.lastRequestNanos + TIMEOUT_NANOS - runtime.getNowNanos();
        if (remainingNanos > 0) {
            runtime.loop().schedule(remainingNanos, () -> expireExecution(callId, execution, steps));
        } else {
            executionsById.remove(callId);
            steps.cancelSteps();
        }
    }
}
