package io.rangeview.admin.service;

import io.rangeview.cluster.job.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds the jobs that have written to a backup location under any of its paths, such as symbolic links and bind mounts. It blocks. */
final class LocationJobs {
    /** The requested location has just answered, so a path that does not answer is on another file system. */
    private static final long COMPARISON_TIMEOUT_SECONDS = 2;

    private static final int MAX_LINK_COUNT = 40;

    private LocationJobs() {}

    static List<Job> listJobs(List<Job> jobs, String location) {
        Map<String, CompletableFuture<Boolean>> comparisonsByLocation = new HashMap<>();
        for (Job job : jobs) {
            String usedLocation = job.findUsedLocation();
            if (usedLocation != null) {
                comparisonsByLocation.computeIfAbsent(usedLocation, _ -> compareLocations(location, usedLocation));
            }
        }
        return jobs.stream()
                .filter(job -> {
                    CompletableFuture<Boolean> comparison = comparisonsByLocation.get(job.findUsedLocation());
                    return comparison != null && comparison.join();
                })
                .toList();
    }

    private static CompletableFuture<Boolean> compareLocations(String first, String second) {
        if (first.equals(second) || !first.startsWith("/") || !second.startsWith("/")) {
            return CompletableFuture.completedFuture(first.equals(second));
        }
        return CompletableFuture.supplyAsync(
                        () -> isSameDirectory(
                                Path.of(first).normalize(), Path.of(second).normalize()),
                        task -> Thread.ofPlatform()
                                .daemon()
                                .name("location-comparison")
                                .start(task))
                .completeOnTimeout(false, COMPARISON_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** A directory below an unmounted mount point does not exist, so its name and its parent identify it. */
    private static boolean isSameDirectory(Path firstPath, Path secondPath) {
        try {
            return Files.isSameFile(firstPath, secondPath);
        } catch (IOException _) {
            Path first = followLinks(firstPath);
            Path second = followLinks(secondPath);
            Path firstParent = first.getParent();
            Path secondParent = second.getParent();
            return firstParent != null
                    && secondParent != null
                    && first.endsWith(second.getFileName())
                    && isSameDirectory(firstParent, secondParent);
        }
    }

    /** Unlike {@link Path#toRealPath}, it follows a link whose target does not exist. */
    private static Path followLinks(Path path) {
        Path target = path;
        try {
            for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
                // The path of a link's content keeps a trailing slash, and then equals no parsed one.
                target = target.resolveSibling(
                        Path.of(Files.readSymbolicLink(target).toString()).normalize());
            }
            return target;
        } catch (IOException _) {
            return target;
        }
    }
}
