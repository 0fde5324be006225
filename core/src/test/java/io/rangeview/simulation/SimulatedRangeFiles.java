package io.rangeview.simulation;

import io.rangeview.storage.RangeBounds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The ranges of a {@link SimulatedStore} that count as having their own files, and the unfinished copies on its disk. */
public final class SimulatedRangeFiles {
    private final Set<RangeBounds> dedicatedRanges = new LinkedHashSet<>();
    private final Map<RangeBounds, SortedMap<String, byte[]>> incomingFilesByRange = new HashMap<>();
    private final Set<RangeBounds> quarantinedRanges = new HashSet<>();
    private boolean isEnabled;

    /** Gives each range that is used from now on its own files. By default none has them. */
    public void enableFiles() {
        isEnabled = true;
    }

    public Set<RangeBounds> getQuarantinedRanges() {
        return quarantinedRanges;
    }

    public boolean hasIncomingFiles() {
        return incomingFilesByRange.values().stream().anyMatch(files -> !files.isEmpty());
    }

    public long countIncomingBytes() {
        return incomingFilesByRange.values().stream()
                .flatMap(files -> files.values().stream())
                .mapToLong(content -> content.length)
                .sum();
    }

    boolean isEnabled() {
        return isEnabled;
    }

    void addRange(RangeBounds bounds) {
        if (isEnabled) {
            dedicatedRanges.add(bounds);
        }
    }

    Set<RangeBounds> listDedicatedRanges() {
        return dedicatedRanges;
    }

    /** Returns the whole files of a copy, which survive a crash. */
    SortedMap<String, byte[]> getIncomingFiles(RangeBounds bounds) {
        return incomingFilesByRange.computeIfAbsent(bounds, _ -> new TreeMap<>());
    }
}
