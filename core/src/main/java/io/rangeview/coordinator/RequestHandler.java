package io.rangeview.coordinator;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.coordinator.read.BaseReader;
import io.rangeview.coordinator.read.ChangeReader;
import io.rangeview.coordinator.read.ReferenceHandler;
import io.rangeview.coordinator.read.ReplacedValues;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.view.gate.ViewReader;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/** Passes coordinators' requests to one shard's replicas. */
final class RequestHandler {
    private static final int MAX_PENDING_READS = 2048;

    private final CoordinatorEnvironment environment;
    private final BaseReader baseReader;
    private final ChangeReader changeReader;
    private final ReplicaHost replicas;
    private final ViewReader viewReader;
    private final ReferenceHandler referenceHandler;
    private final RequestSampler sampler;
    private final Long2ObjectHashMap<WriteStream> writeStreamsBySenderId = new Long2ObjectHashMap<>();
    private int pendingReadCount;

    /** The latest write message of one sender. */
    private static final class WriteStream {
        long sessionId;
        long messageNumber;
    }

    RequestHandler(
            CoordinatorEnvironment environment,
            ReplicaHost replicas,
            ViewReader viewReader,
            ReadThrottle readThrottle,
            ReplacedValues replacedValues) {
        this.environment = environment;
        this.baseReader = new BaseReader(
                environment.runtime(), readThrottle, viewReader.getRetainedSnapshots(), environment.metadata());
        this.changeReader = new ChangeReader(
                readThrottle,
                environment.counters(),
                () -> environment.metadata().get().features().activeVersion());
        this.replicas = replicas;
        this.viewReader = viewReader;
        this.referenceHandler = new ReferenceHandler(readThrottle, replacedValues);
        this.sampler = new RequestSampler(environment.statistics());
    }

    void handleRequest(long senderId, int range, RangeRequest request, long deadlineNanos, Consumer<Reply> callback) {
        sampler.countRequest(request);
        environment.maintenanceBudget().recordForegroundWork();
        switch (request) {
            case RangeRequest.Write write -> {
                // A part of a batch has to be applied, so a duplicate of a refused one does no harm.
                if (write.id().isBatchPart() || isNewMessage(senderId, write)) {
                    withReplica(
                            range,
                            callback,
                            replica -> replica.getProposer().proposeWrite(write.id(), write.write(), callback));
                }
            }
            case RangeRequest.BaseRead(ReadRequest read)
            when !read.snapshotIds().isEmpty() ->
                admitRead(callback, done -> baseReader.continueRead(read, deadlineNanos, done));
            case RangeRequest.BaseRead(ReadRequest read) ->
                admitRead(
                        callback,
                        done -> withReplica(
                                range, done, replica -> baseReader.readBase(replica, read, deadlineNanos, done)));
            case RangeRequest.ViewRead(ReadRequest read, boolean isRecentProofRequired) ->
                admitRead(
                        callback,
                        done -> viewReader.readView(
                                read,
                                environment
                                        .metadata()
                                        .get()
                                        .getLayout()
                                        .getRange(RowKeys.getToken(read.keys().start())),
                                isRecentProofRequired,
                                deadlineNanos,
                                reply -> done.accept(checkViewPlan(read, reply))));
            case RangeRequest.WatchRead watch ->
                admitRead(
                        callback,
                        done -> viewReader.readWatchedPartition(
                                watch.read(),
                                watch.position(),
                                range,
                                watch.isRecentProofRequired(),
                                deadlineNanos,
                                reply -> done.accept(checkViewPlan(watch.read(), reply))));
            case RangeRequest.WatchPoll poll -> callback.accept(viewReader.pollWatches(poll.positions()));
            case RangeRequest.CutSeal(ReadRequest read, List<Long> cursors) ->
                admitRead(callback, done -> viewReader.sealCut(read, cursors, deadlineNanos, done));
            case RangeRequest.ChangeRead(ChangeRequest read) ->
                admitRead(
                        callback,
                        done -> withReplica(
                                range, done, replica -> changeReader.readChanges(replica, read, deadlineNanos, done)));
            case RangeRequest.CutPaging paging
            when paging.operation().listsChanges() ->
                admitRead(
                        callback,
                        done -> viewReader.listKeyChanges(
                                paging.read(),
                                paging.operation(),
                                paging.sinceMicros(),
                                paging.rowIds(),
                                deadlineNanos,
                                done));
            case RangeRequest.CutPaging paging ->
                callback.accept(viewReader.applyCutOperation(paging.read(), paging.operation(), paging.sinceMicros()));
            case RangeRequest.SnapshotRelease release -> {
                viewReader.getRetainedSnapshots().releaseOrSupersede(release.snapshotId());
                callback.accept(Reply.DONE);
            }
            case RangeRequest.ReferenceRead read ->
                admitRead(
                        callback,
                        done -> withReplica(
                                range,
                                done,
                                replica -> referenceHandler.handleRead(replica, read, deadlineNanos, done)));
            case RangeRequest.LargeColumnsRead(int tableId) ->
                withReplica(range, callback, replica -> readLargeColumns(replica, tableId, callback));
            case RangeRequest.SchemaBarrier(long version) ->
                withReplica(range, callback, replica -> awaitSchema(replica, version, callback));
        }
    }

    private boolean isNewMessage(long senderId, RangeRequest.Write write) {
        WriteStream stream = writeStreamsBySenderId.computeIfAbsent(senderId, _ -> new WriteStream());
        if (stream.sessionId == write.id().sessionId() && write.messageNumber() <= stream.messageNumber) {
            return false;
        }
        stream.sessionId = write.id().sessionId();
        stream.messageNumber = write.messageNumber();
        return true;
    }

    private void withReplica(int range, Consumer<Reply> callback, Consumer<BaseReplica> action) {
        BaseReplica replica = replicas.findReplica(range);
        if (replica == null) {
            callback.accept(Reply.createUnavailable("its replica is being restored or has moved"));
        } else {
            action.accept(replica);
        }
    }

    /** Starts {@code read}, which must pass exactly one reply to its argument, unless too many reads are pending. */
    private void admitRead(Consumer<Reply> callback, Consumer<Consumer<Reply>> read) {
        if (pendingReadCount >= MAX_PENDING_READS) {
            RequestException cause = new RequestException(
                    RequestException.Kind.OVERLOADED, "its replica has " + pendingReadCount + " unfinished reads");
            callback.accept(new Reply.Retry(cause, ShardRuntime.NO_NODE));
            return;
        }
        pendingReadCount++;
        read.accept(reply -> {
            pendingReadCount--;
            callback.accept(reply);
        });
    }

    /** A source proves freshness only to a node that knows the view's plan version, so the node's schema is as fresh. */
    private Reply checkViewPlan(ReadRequest read, Reply reply) {
        return environment.metadata().get().schema().isPlanStale(read.tableId(), read.schemaVersion())
                ? new Reply.Failure(RequestException.createStaleSchema(read.tableId()))
                : reply;
    }

    /** A transaction that was prepared with the old schema precedes the change. */
    private static void awaitSchema(BaseReplica replica, long version, Consumer<Reply> callback) {
        if (replica.getSchema().getSchema().version() < version) {
            callback.accept(Reply.createUnavailable("it has not applied schema version " + version));
            return;
        }
        replica.getIntents()
                .awaitParts(
                        tableId -> replica.isPlanStale(tableId, version - 1),
                        isDrained -> callback.accept(
                                isDrained ? Reply.DONE : Reply.createUnavailable("it has an unfinished logged batch")));
    }

    private static void readLargeColumns(BaseReplica replica, int tableId, Consumer<Reply> callback) {
        replica.confirmFreshness(isConfirmed -> {
            List<Integer> columnIds = replica.getLargeColumnIds(tableId);
            byte[] rows = Values.encodeFields(
                    columnIds.stream().map(Values::encodeInt).toList());
            callback.accept(
                    isConfirmed
                            ? new Reply.Success(new ReadResult(columnIds.size(), rows, null, List.of()))
                            : Reply.createUnavailable("no majority of its replicas confirmed the read"));
        });
    }
}
