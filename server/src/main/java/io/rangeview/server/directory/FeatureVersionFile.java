package io.rangeview.server.directory;

import io.rangeview.cluster.metadata.UnsupportedVersionException;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * The mark of a data directory: the feature version that a build needs to open it, as a decimal number and a newline. No release
 * may change that format. The mark outlasts the node's identity, because it describes the cluster. Thread-safe.
 */
public final class FeatureVersionFile {
    static final String NAME = "feature-version";

    private final Path path;
    private int version;

    public FeatureVersionFile(Path dataDirectory) {
        this.path = dataDirectory.resolve(NAME);
        this.version = readVersion(path);
    }

    /** @throws ConfigurationException if the directory is marked with a version above {@code supportedVersions} */
    public synchronized void checkIsSupported(FeatureVersions supportedVersions) {
        if (version > supportedVersions.latest()) {
            throw new ConfigurationException(UnsupportedVersionException.describeMismatch(
                    "data directory " + path.getParent(), version, supportedVersions));
        }
    }

    /** Durably raises the mark to at least {@code minVersion}. */
    public synchronized void raiseVersion(int minVersion) {
        if (minVersion > version) {
            try {
                DurableFiles.writeFile(path, (minVersion + "\n").getBytes(StandardCharsets.US_ASCII));
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot write " + path + ": " + exception, exception);
            }
            version = minVersion;
        }
    }

    /** Returns 0 for a missing or damaged file, which the node writes again from its metadata. */
    private static int readVersion(Path path) {
        String text = DataDirectory.isPresent(path)
                ? new String(DataDirectory.readFile(path), StandardCharsets.ISO_8859_1).strip()
                : "";
        return text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    }
}
