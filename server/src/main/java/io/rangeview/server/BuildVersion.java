package io.rangeview.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The version of this build, which Maven writes to a resource. */
public final class BuildVersion {
    private BuildVersion() {}

    /** Returns {@code VERSION+COMMIT}, or only the version if the sources were not in a Git repository. */
    public static String readVersion() {
        try (InputStream input = Objects.requireNonNull(BuildVersion.class.getResourceAsStream("version.txt"))) {
            return new String(input.readAllBytes(), UTF_8).strip();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
