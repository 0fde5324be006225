package io.rangeview.backup.format;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files through which a primary and its standbys coordinate. They have no other connection.
 *
 * <pre>
 * standby/VERSION-TIME.fence    the archive up to TIME has all writes that precede the fence with that mode version
 * standby/VERSION.lift          voids the fences up to that version
 * standby/CLUSTER.position      the oldest backup that this standby needs
 * standby/CLUSTER-REQUEST.claim that standby has requested its promotion
 * backups/CLUSTER.owner         of a standby: it is promoted, so the primary's {@link OwnerFile} no longer reserves the location
 * </pre>
 *
 * A lift writes its file and then looks for a claim. A promotion writes its claim and then looks for a lift, and for another standby's claim. So at most one
 * succeeds. A request that loses deletes only its own claim, and only one that has won writes the owner file.
 */
public record StandbyFiles(BackupStorage storage, String location) {
    private static final String DIRECTORY = "standby";
    private static final String POSITION_SUFFIX = ".position";
    private static final Pattern FENCE_NAME = Pattern.compile(DIRECTORY + "/(\\d{1,18})-(\\d{1,18})\\.fence");
    private static final Pattern LIFT_NAME = Pattern.compile(DIRECTORY + "/(\\d{1,18})\\.lift");
    private static final Pattern CLAIM_NAME = Pattern.compile(DIRECTORY + "/([0-9a-f-]{36})-[0-9a-f]{1,16}\\.claim");
    private static final Pattern OWNER_NAME = Pattern.compile(Manifest.DIRECTORY + "/([0-9a-f-]{36})\\.owner");

    /** No write follows {@code timeMicros}, until the fence is lifted. */
    public record Fence(long modeVersion, long timeMicros) {}

    /** Returns the clusters that have an {@link OwnerFile} in a listing of {@link Manifest#DIRECTORY}. */
    public static List<UUID> listOwners(Map<String, Long> sizesByName) {
        return matchNames(sizesByName, OWNER_NAME)
                .map(name -> UUID.fromString(name.group(1)))
                .sorted()
                .toList();
    }

    public CompletableFuture<?> writeFence(UUID primaryId, Fence fence) {
        return writeFile(primaryId, DIRECTORY + "/" + fence.modeVersion() + "-" + fence.timeMicros() + ".fence", fence);
    }

    public CompletableFuture<?> writeLift(UUID primaryId, long modeVersion) {
        return writeFile(primaryId, DIRECTORY + "/" + modeVersion + ".lift", modeVersion);
    }

    /** Returns the latest fence, unless it is lifted. */
    public CompletableFuture<Optional<Fence>> findFence() {
        return storage.listFiles(location, DIRECTORY).thenApply(sizesByName -> {
            long liftedVersion = matchNames(sizesByName, LIFT_NAME)
                    .mapToLong(name -> Long.parseLong(name.group(1)))
                    .max()
                    .orElse(0);
            return matchNames(sizesByName, FENCE_NAME)
                    .map(name -> new Fence(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                    .filter(fence -> fence.modeVersion() > liftedVersion)
                    .max(Comparator.comparingLong(Fence::modeVersion).thenComparingLong(Fence::timeMicros));
        });
    }

    public CompletableFuture<?> writePosition(UUID primaryId, UUID standbyId, String backupName) {
        return writeFile(primaryId, DIRECTORY + "/" + standbyId + POSITION_SUFFIX, backupName);
    }

    public CompletableFuture<?> deletePosition(UUID standbyId) {
        return storage.deleteFile(location, DIRECTORY + "/" + standbyId + POSITION_SUFFIX);
    }

    /** Returns the name of the oldest backup that a standby needs. It also needs all later ones. */
    public CompletableFuture<Optional<String>> findOldestPosition() {
        return storage.listFiles(location, DIRECTORY).thenCompose(sizesByName -> {
            CompletableFuture<Optional<String>> oldestName = completedFuture(Optional.empty());
            for (String name : sizesByName.keySet()) {
                if (name.endsWith(POSITION_SUFFIX)) {
                    oldestName = oldestName.thenCombine(
                            storage.readFile(location, name),
                            (otherName, file) -> Stream.concat(
                                            otherName.stream(),
                                            Stream.of(BackupFile.decodeJson(name, file, String.class)))
                                    .min(Comparator.naturalOrder()));
                }
            }
            return oldestName;
        });
    }

    public CompletableFuture<?> writeClaim(UUID primaryId, UUID standbyId, long requestId) {
        return writeFile(primaryId, getClaimName(standbyId, requestId), standbyId);
    }

    public CompletableFuture<?> deleteClaim(UUID standbyId, long requestId) {
        return storage.deleteFile(location, getClaimName(standbyId, requestId));
    }

    /** Fails if a cluster other than {@code clusterId} has a claim. */
    public CompletableFuture<?> checkClaims(UUID clusterId) {
        return storage.listFiles(location, DIRECTORY)
                .thenAccept(sizesByName -> matchNames(sizesByName, CLAIM_NAME)
                        .filter(name -> !name.group(1).equals(clusterId.toString()))
                        .findFirst()
                        .ifPresent(name -> {
                            throw BackupException.createInvalid("the standby " + name.group(1)
                                    + " has requested its promotion (" + location + "/" + name.group()
                                    + "). If that request has failed and will not be repeated, delete the file");
                        }));
    }

    public CompletableFuture<?> writePromotion(UUID primaryId, UUID standbyId) {
        return writeFile(primaryId, new OwnerFile(standbyId).getFileName(), standbyId);
    }

    private static String getClaimName(UUID standbyId, long requestId) {
        return DIRECTORY + "/" + standbyId + "-" + Long.toHexString(requestId) + ".claim";
    }

    private CompletableFuture<?> writeFile(UUID primaryId, String name, Object content) {
        return new OwnerFile(primaryId).writeFile(storage, location, name, BackupFile.encodeJson(name, content));
    }

    private static Stream<Matcher> matchNames(Map<String, Long> sizesByName, Pattern pattern) {
        return sizesByName.keySet().stream().map(pattern::matcher).filter(Matcher::matches);
    }
}
