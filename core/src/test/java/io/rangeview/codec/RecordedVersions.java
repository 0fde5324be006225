package io.rangeview.codec;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Locates what {@code scripts/record-version} has recorded. */
public final class RecordedVersions {
    private RecordedVersions() {}

    /** Prints the version that this build records. */
    public static void main(String[] arguments) {
        System.out.println(FeatureVersions.SUPPORTED.latest());
    }

    /** Returns the latest feature version of each release, and of this build. */
    public static List<Integer> listVersions() {
        return IntStream.rangeClosed(FeatureVersions.COUNTERS, FeatureVersions.SUPPORTED.latest())
                .boxed()
                .toList();
    }

    public static Path getFile(int version, String name) {
        return Path.of("src/test/resources/recorded-versions", String.valueOf(version), name);
    }
}
