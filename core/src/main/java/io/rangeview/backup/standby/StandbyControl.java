package io.rangeview.backup.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.coordinator.Database;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.ClusterMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator's requests to a primary or a standby. None waits for the archive, so the caller repeats {@link #advanceFence} and {@link
 * #requestPromotion}. Futures complete on any thread, and fail with a {@link BackupException} if the request is refused.
 */
public record StandbyControl(Database database, BackupStorage storage, CommandOrigin origin) {
    /** Makes this cluster a standby of the newest backup at {@code location}. A repetition has no effect. */
    public CompletableFuture<?> startStandby(String location, long maxLagMillis) {
        return database.refreshMetadata().thenCompose(metadata -> {
            StandbyState state = StandbyState.findState(metadata.jobs());
            if (state == null || !metadata.schema().isStandby()) {
                return storage.listFiles(location, Manifest.DIRECTORY)
                        .thenCompose(sizesByName -> startStandby(location, maxLagMillis, sizesByName));
            }
            String currentLocation = metadata.schema().getMode().location();
            if (!currentLocation.equals(location)) {
                throw BackupException.createInvalid("the cluster is already a standby of " + currentLocation);
            }
            return state.maxLagMillis() == maxLagMillis
                    ? completedFuture(metadata)
                    : submitCommand(
                            new MetadataCommand.UpdateStandby(state.withMaxLagMillis(maxLagMillis), null, null));
        });
    }

    /** Stops the writes, and returns the fence that {@link #advanceFence} needs. An earlier fence may have half a lift, so this sets a new one. */
    public CompletableFuture<StandbyFiles.Fence> startFence() {
        return database.refreshMetadata()
                .thenCompose(metadata -> submitCommand(
                        new MetadataCommand.SetFence(metadata.schema().getMode().version(), true)))
                .thenCompose(metadata -> {
                    ClusterMode mode = metadata.schema().getMode();
                    return database.awaitMode(mode)
                            .thenCompose(_ -> database.confirmTimeMicros())
                            .thenApply(nowMicros -> new StandbyFiles.Fence(
                                    mode.version(),
                                    nowMicros.orElseThrow(() -> BackupException.createUnavailable(
                                                    "the node " + ClusterClock.UNSYNCHRONIZED_CAUSE))
                                            + ClusterClock.TOLERANCE_MICROS));
                });
    }

    /** Yields whether the archive has reached {@code fence}, which it then records at the location. */
    public CompletableFuture<Boolean> advanceFence(StandbyFiles.Fence fence) {
        return database.refreshMetadata().thenCompose(metadata -> {
            ClusterMode mode = metadata.schema().getMode();
            if (mode.kind() != ClusterMode.Kind.FENCED || mode.version() != fence.modeVersion()) {
                throw BackupException.createInvalid("another command has lifted or replaced the fence");
            }
            Job job = metadata.findArchiveJob();
            if (job == null
                    || !requireNonNull(job.specification().backup()).location().equals(mode.location())) {
                throw BackupException.createInvalid(
                        "the cluster is fenced, but its continuous backup to " + mode.location() + " has ended");
            }
            return checkNotReplaced(metadata)
                    .thenCompose(_ -> ArchiveProgress.fromJob(job).endMicros() < fence.timeMicros()
                            ? completedFuture(false)
                            : new StandbyFiles(storage, mode.location())
                                    .writeFence(metadata.identity().clusterId(), fence)
                                    .thenApply(_ -> true));
        });
    }

    /** Yields whether the cluster was fenced. */
    public CompletableFuture<Boolean> liftFence() {
        return database.refreshMetadata().thenCompose(metadata -> {
            ClusterMode mode = metadata.schema().getMode();
            if (mode.kind() == ClusterMode.Kind.STANDBY) {
                throw BackupException.createInvalid("the cluster is a standby; run fence on its primary");
            }
            var files = new StandbyFiles(storage, mode.location());
            UUID clusterId = metadata.identity().clusterId();
            return mode.kind() == ClusterMode.Kind.PRIMARY
                    ? completedFuture(false)
                    : checkNotReplaced(metadata)
                            .thenCompose(_ -> files.writeLift(clusterId, mode.version()))
                            .thenCompose(_ -> files.checkClaims(clusterId))
                            .thenCompose(_ -> checkNotReplaced(metadata))
                            .thenCompose(_ -> submitCommand(new MetadataCommand.SetFence(mode.version(), false)))
                            .thenApply(_ -> true);
        });
    }

    /**
     * Yields whether the promotion has begun. After a fence, it begins only once the standby has applied that, so the fence can be lifted until then.
     *
     * @param requestId differs from that of every other request
     */
    public CompletableFuture<Boolean> requestPromotion(boolean acceptsDataLoss, long requestId) {
        return database.refreshMetadata().thenCompose(metadata -> {
            StandbyState state = StandbyState.findState(metadata.jobs());
            if (state == null || state.phase() == StandbyState.Phase.ABANDONED) {
                throw BackupException.createInvalid("the cluster is not a standby");
            }
            if (state.promotion() != null) {
                return completedFuture(true);
            }
            if (state.position().timeMicros() == 0) {
                throw BackupException.createInvalid("the standby has not loaded its backup yet");
            }
            var files = new StandbyFiles(storage, metadata.schema().getMode().location());
            UUID standbyId = metadata.identity().clusterId();
            return storage.listFiles(files.location(), Manifest.DIRECTORY).thenCompose(sizesByName -> {
                checkOwners(files.location(), sizesByName, state.sourceClusterId(), standbyId);
                // An earlier request has won, perhaps without a fence, so this one applies all that the archive has.
                if (StandbyFiles.listOwners(sizesByName).contains(standbyId)) {
                    return submitPromotion(true);
                }
                return claimLocation(files, state, acceptsDataLoss, requestId)
                        .thenCompose(isClaimed -> isClaimed
                                ? files.writePromotion(state.sourceClusterId(), standbyId)
                                        .thenCompose(_ -> submitPromotion(acceptsDataLoss))
                                : completedFuture(false));
            });
        });
    }

    /** Yields false while the standby has not applied the fence. It leaves a claim only if it yields true. */
    private CompletableFuture<Boolean> claimLocation(
            StandbyFiles files, StandbyState state, boolean acceptsDataLoss, long requestId) {
        UUID standbyId = database.getMetadata().identity().clusterId();
        Supplier<CompletableFuture<Boolean>> check = () -> files.checkClaims(standbyId)
                .thenCompose(_ -> acceptsDataLoss
                        ? completedFuture(true)
                        : files.findFence().thenApply(fence -> hasAppliedFence(state, fence.orElse(null))));
        return check.get().thenCompose(isReady -> {
            if (!isReady) {
                return completedFuture(false);
            }
            CompletableFuture<Boolean> claim = files.writeClaim(state.sourceClusterId(), standbyId, requestId)
                    .thenCompose(_ -> check.get());
            return claim.exceptionally(_ -> false)
                    .thenCompose(hasWon -> hasWon
                            ? claim
                            : files.deleteClaim(standbyId, requestId).thenCompose(_ -> claim));
        });
    }

    private CompletableFuture<Boolean> submitPromotion(boolean acceptsDataLoss) {
        return database.refreshMetadata().thenCompose(metadata -> {
            StandbyState state = requireNonNull(StandbyState.findState(metadata.jobs()));
            return state.promotion() != null
                    ? completedFuture(true)
                    : database.submitRoleCommand(origin.wrapCommand(new MetadataCommand.UpdateStandby(
                                    state.withPromotion(new StandbyState.Promotion(acceptsDataLoss)), null, null)))
                            .thenApply(CommandResult::isAccepted);
        });
    }

    /** Fails unless a listing of {@link Manifest#DIRECTORY} has the primary's owner file, and no other but the standby's. */
    static void checkOwners(String location, Map<String, Long> sizesByName, UUID primaryId, UUID standbyId) {
        List<UUID> ownerIds = StandbyFiles.listOwners(sizesByName);
        for (UUID ownerId : ownerIds) {
            if (!ownerId.equals(primaryId) && !ownerId.equals(standbyId)) {
                throw BackupException.createInvalid(location + "/" + new OwnerFile(ownerId).getFileName()
                        + " belongs to another cluster, or to another standby that was promoted");
            }
        }
        if (!ownerIds.contains(primaryId)) {
            throw new BackupException(
                    BackupException.Kind.STORAGE,
                    location + "/" + new OwnerFile(primaryId).getFileName() + " is missing; mount the location");
        }
    }

    private CompletableFuture<ClusterMetadata> startStandby(
            String location, long maxLagMillis, Map<String, Long> sizesByName) {
        List<String> backupNames = Manifest.listBackupNames(sizesByName);
        List<UUID> ownerIds = StandbyFiles.listOwners(sizesByName);
        if (backupNames.isEmpty() || ownerIds.isEmpty()) {
            throw BackupException.createInvalid(location + " holds no complete backup with its owner file");
        }
        if (ownerIds.size() > 1) {
            throw BackupException.createInvalid(location + " has the owner files of the clusters " + ownerIds
                    + ", so a standby has replaced its primary; use the new primary's location");
        }
        String fileName = Manifest.getFileName(backupNames.getLast());
        return storage.readFile(location, fileName).thenCompose(file -> {
            Manifest manifest = BackupFile.decodeJson(fileName, file, Manifest.class);
            if (!manifest.schema().isArchived()) {
                throw BackupException.createInvalid(location + "/" + fileName
                        + " is no continuous backup; run 'rangeview backup --to LOCATION --continuous' on the primary");
            }
            return submitCommand(new MetadataCommand.StartStandby(
                    location, StandbyState.createInitial(ownerIds.getFirst(), maxLagMillis, backupNames.getLast())));
        });
    }

    private static boolean hasAppliedFence(StandbyState state, StandbyFiles.@Nullable Fence fence) {
        Instant time = Instant.EPOCH.plus(state.position().timeMicros(), ChronoUnit.MICROS);
        if (fence == null) {
            throw BackupException.createInvalid("the primary is not fenced, and the standby has reached " + time
                    + "; run 'rangeview fence' on the primary, or add --accept-data-loss to lose the later writes");
        }
        boolean isApplied = state.position().timeMicros() >= fence.timeMicros()
                && state.sourceSchemaVersion() >= fence.modeVersion();
        if (!isApplied && state.problem() != null) {
            throw BackupException.createInvalid("the standby has reached " + time
                    + ", which precedes the fence, and does not advance: " + state.problem());
        }
        return isApplied;
    }

    private CompletableFuture<?> checkNotReplaced(ClusterMetadata metadata) {
        String location = metadata.schema().getMode().location();
        return storage.listFiles(location, Manifest.DIRECTORY).thenAccept(sizesByName -> {
            UUID clusterId = metadata.identity().clusterId();
            for (UUID ownerId : StandbyFiles.listOwners(sizesByName)) {
                if (!ownerId.equals(clusterId)) {
                    throw BackupException.createInvalid("a standby has replaced this cluster (" + location + "/"
                            + new OwnerFile(ownerId).getFileName()
                            + "); it stays fenced, and can return only as a new standby");
                }
            }
        });
    }

    private CompletableFuture<ClusterMetadata> submitCommand(MetadataCommand command) {
        // A node of an earlier release could not decode the command.
        int version = database.getMetadata().features().activeVersion();
        if (version < FeatureVersions.DATA_PATH) {
            throw BackupException.createInvalid(
                    "a standby and a fence need feature version " + FeatureVersions.DATA_PATH + ", and version "
                            + version + " is active. Upgrade all nodes, and then run 'rangeview upgrade --finalize'");
        }
        return database.submitRoleCommand(origin.wrapCommand(command)).thenCompose(result -> {
            if (!result.isAccepted()) {
                throw BackupException.createInvalid(result.message());
            }
            return database.refreshMetadata();
        });
    }
}
