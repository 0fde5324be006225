package io.rangeview.view.gate;

import static io.rangeview.flow.ServiceLimits.PREFERRED_PROOF_AGE_NANOS;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataService;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.OmittedRowException;
import io.rangeview.view.segment.ViewGenerations;
import io.rangeview.view.stream.ProbeStamp;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers view reads from this node's replicas, each page through the gate (invariant I8). One per shard. */
public final class ViewReader {
    private static final long WARNING_PROOF_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);
    /** The coordinator asks other replicas meanwhile, but each of those has to wait for a new proof from the start. */
    private static final long SERIAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);

    private final EventLoop loop;
    private final Supplier<ClusterMetadata> shardMetadata;
    private final MetadataService metadataService;
    private final ReadThrottle readThrottle;
    private final Clock clock;
    private final Store store;
    private final ViewGate gate;
    private final ViewReplicaControl control;
    private final ArrayDeque<GatedRead> waitingReads = new ArrayDeque<>();
    private volatile boolean hasWaitingReads;
    private boolean isExpiryScheduled;

    private record GatedRead(
            ReadRequest request,
            int viewRange,
            long maxProofAgeNanos,
            ProbeStamp arrival,
            long deadlineNanos,
            Consumer<Reply> callback) {}

    /** @param shardMetadata returns the metadata that the shard has been told of, on its loop */
    public ViewReader(
            ShardRuntime runtime,
            Supplier<ClusterMetadata> shardMetadata,
            MetadataService metadataService,
            ReadThrottle readThrottle,
            Store store,
            ViewGate gate,
            ViewReplicaControl control) {
        this.loop = runtime.loop();
        this.shardMetadata = shardMetadata;
        this.metadataService = metadataService;
        this.readThrottle = readThrottle;
        this.clock = runtime.clock();
        this.store = store;
        this.gate = gate;
        this.control = control;
        gate.addListener(() -> {
            if (hasWaitingReads) {
                loop.execute(this::resumeWaitingReads);
            }
        });
    }

    /** Reads within {@code viewRange}. With {@code isRecentProofRequired}, a replica that lags by 2 s or more declines. */
    public void readView(
            ReadRequest request,
            int viewRange,
            boolean isRecentProofRequired,
            long deadlineNanos,
            Consumer<Reply> callback) {
        Schema schema = shardMetadata.get().schema();
        Table view = schema.findTable(request.tableId());
        if (view == null || view.view() == null) {
            callback.accept(
                    request.tableId() < schema.nextTableId()
                            ? new Reply.Failure(RequestException.createStaleSchema(request.tableId()))
                            : Reply.createUnavailable("its replica lacks schema version " + request.schemaVersion()));
            return;
        }
        if (!view.hasCurrentFormat()) {
            callback.accept(Reply.createUnavailable("the view is being upgraded from release 0.1.0"));
            return;
        }
        long maxAgeNanos = TimeUnit.MILLISECONDS.toNanos(view.view().maxStalenessMillis());
        long requiredAgeNanos = isRecentProofRequired ? Math.min(maxAgeNanos, PREFERRED_PROOF_AGE_NANOS) : maxAgeNanos;
        GatedRead read = new GatedRead(
                request, viewRange, requiredAgeNanos, ProbeStamp.readClock(clock), deadlineNanos, callback);
        GateStatus status = getStatus(read);
        if (!status.isReady()) {
            callback.accept(createRefusal(status));
        } else if (request.isSerial() || (requiredAgeNanos == maxAgeNanos && !status.isFresh(clock, maxAgeNanos))) {
            awaitNewProofs(read);
        } else {
            startRead(read);
        }
    }

    private void awaitNewProofs(GatedRead read) {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            loop.schedule(SERIAL_TIMEOUT_NANOS, this::expireWaitingReads);
        }
        waitingReads.addLast(read);
        hasWaitingReads = true;
        // Periodic probes normally keep a longer limit. If they fail to, more probes only add to the overload.
        if (read.request().isSerial() || read.maxProofAgeNanos() < PREFERRED_PROOF_AGE_NANOS) {
            control.requestProofs(read.request().tableId());
        }
    }

    private void resumeWaitingReads() {
        for (int remainingCount = waitingReads.size(); remainingCount > 0; remainingCount--) {
            GatedRead read = waitingReads.removeFirst();
            GateStatus status = getStatus(read);
            if (mayPass(read, status)) {
                startRead(read);
            } else {
                waitingReads.addLast(read);
            }
        }
        hasWaitingReads = !waitingReads.isEmpty();
    }

    private void expireWaitingReads() {
        while (!waitingReads.isEmpty() && getRemainingNanos(waitingReads.getFirst()) <= 0) {
            GatedRead read = waitingReads.removeFirst();
            read.callback().accept(createRefusal(getStatus(read)));
        }
        hasWaitingReads = !waitingReads.isEmpty();
        isExpiryScheduled = hasWaitingReads;
        if (isExpiryScheduled) {
            loop.schedule(getRemainingNanos(waitingReads.getFirst()), this::expireWaitingReads);
        }
    }

    private long getRemainingNanos(GatedRead read) {
        return read.arrival().monotonicNanos() + SERIAL_TIMEOUT_NANOS - clock.getMonotonicNanos();
    }

    private void startRead(GatedRead read) {
        ReadThrottle.Read throttledRead =
                readThrottle.createRead(read.request(), read.deadlineNanos(), read.callback());
        throttledRead.submit(() -> CheckedRead.run(() -> readSnapshot(read, throttledRead)), result -> {
            Reply reply = result.value();
            if (reply == null) {
                control.replaceViewRange(
                        read.request().tableId(), read.viewRange(), String.valueOf(result.driftCause()));
                reply = Reply.createUnavailable("its replica has a damaged row");
            }
            read.callback().accept(reply);
        });
    }

    private Reply readSnapshot(GatedRead read, ReadThrottle.Read throttledRead) {
        while (true) {
            long closeCount = gate.getCloseCount();
            GateStatus status = getStatus(read);
            boolean isProvenAfterArrival = isProvenAfterArrival(read, status);
            if (!mayPass(read, status)) {
                return createRefusal(status);
            }
            ViewGenerations generations = gate.getGenerations(read.request().tableId());
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                if (gate.getCloseCount() == closeCount) {
                    List<String> warnings = isProvenAfterArrival ? List.of() : createWarnings(read, status);
                    return new Reply.Success(
                            throttledRead.readRows(generations.maskHiddenRows(snapshot), read.request(), warnings));
                }
            } catch (OmittedRowException omission) {
                Schema schema = metadataService.getMetadata().schema();
                return new Reply.Failure(
                        omission.createRefusal(schema, read.request().tableId()));
            }
        }
    }

    private List<String> createWarnings(GatedRead read, GateStatus status) {
        if (status.computeProofAgeNanos(clock) < WARNING_PROOF_AGE_NANOS) {
            return List.of();
        }
        return List.of("Rows from view range " + read.viewRange() + " may be stale: " + status.describeRefusal(clock));
    }

    private boolean mayPass(GatedRead read, GateStatus status) {
        return isProvenAfterArrival(read, status)
                || (!read.request().isSerial() && status.isFresh(clock, read.maxProofAgeNanos()));
    }

    private static boolean isProvenAfterArrival(GatedRead read, GateStatus status) {
        return status.isReady()
                && status.oldestProof() != null
                && status.oldestProof().isAfter(read.arrival());
    }

    private GateStatus getStatus(GatedRead read) {
        return gate.getStatus(read.request().tableId(), read.viewRange());
    }

    private Reply createRefusal(GateStatus status) {
        return Reply.createUnavailable(status.describeRefusal(clock));
    }
}
