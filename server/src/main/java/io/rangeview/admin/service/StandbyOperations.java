package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.MessageResponse;
import io.rangeview.admin.StandbyRequest;
import io.rangeview.admin.StandbyStatus;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.backup.standby.StandbyControl;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import java.net.HttpURLConnection;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Starts and promotes a standby, and fences a primary. Every method blocks. */
record StandbyOperations(AdministeredNode node, MetadataAccess metadataAccess) {
    private static final long DEFAULT_MAX_LAG_SECONDS = 60;

    StandbyStatus getStatus() {
        ClusterMetadata metadata = metadataAccess.readLatestOrLocal();
        OptionalLong nowMicros = node.getDatabase().findClusterTimeMicros();
        return StandbyStatus.fromMetadata(
                metadata,
                nowMicros.isPresent()
                        ? TimeUnit.MICROSECONDS.toMillis(nowMicros.getAsLong())
                        : System.currentTimeMillis());
    }

    StandbyStatus startStandby(StandbyRequest.Start request) {
        String location = BackupOperations.parseLocation(request.location());
        long maxLagSeconds = Objects.requireNonNullElse(request.maxLagSeconds(), DEFAULT_MAX_LAG_SECONDS);
        if (maxLagSeconds <= 0) {
            throw new AdminException(HTTP_BAD_REQUEST, "max_lag_seconds must be positive, got " + maxLagSeconds);
        }
        awaitRequest(createControl().startStandby(location, TimeUnit.SECONDS.toMillis(maxLagSeconds)));
        return getStatus();
    }

    StandbyStatus promoteStandby(StandbyRequest.Promote request) {
        awaitRequest(createControl()
                .requestPromotion(
                        request.acceptDataLoss(), ThreadLocalRandom.current().nextLong()));
        return getStatus();
    }

    StandbyRequest.Fence startFence() {
        StandbyFiles.Fence fence = awaitRequest(createControl().startFence());
        return new StandbyRequest.Fence(fence.modeVersion(), fence.timeMicros(), false);
    }

    StandbyRequest.Fence advanceFence(StandbyRequest.Fence fence) {
        boolean isArchived = awaitRequest(
                createControl().advanceFence(new StandbyFiles.Fence(fence.modeVersion(), fence.timeMicros())));
        return new StandbyRequest.Fence(fence.modeVersion(), fence.timeMicros(), isArchived);
    }

    MessageResponse liftFence() {
        return new MessageResponse(
                awaitRequest(createControl().liftFence())
                        ? "Lifted the fence. The cluster accepts writes."
                        : "The cluster is not fenced.");
    }

    private StandbyControl createControl() {
        return new StandbyControl(
                node.getDatabase(), node.getBackupStorage(), MetadataAccess.ORIGIN.orElse(CommandOrigin.INTERNAL));
    }

    /** Every request may be repeated, so only a refusal is a conflict. */
    private static <T> T awaitRequest(CompletableFuture<T> future) {
        MetadataAccess.awaitResult(
                future.handle((_, _) -> true), "the request did not end in time, and may still take effect; repeat it");
        if (future.isCompletedExceptionally()) {
            BackupException failure = BackupException.fromFailure(future.exceptionNow());
            throw new AdminException(
                    failure.getKind() == BackupException.Kind.UNAVAILABLE
                            ? HttpURLConnection.HTTP_UNAVAILABLE
                            : HTTP_CONFLICT,
                    String.valueOf(failure.getMessage()));
        }
        return future.resultNow();
    }
}
