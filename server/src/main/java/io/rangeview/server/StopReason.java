package io.rangeview.server;

import io.rangeview.cluster.metadata.OutdatedRecoveryException;
import io.rangeview.cluster.metadata.UnsupportedVersionException;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.directory.DamageMark;
import io.rangeview.storage.CorruptionException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Why a node stops serving. {@link NodeSupervisor} decides what follows. */
public sealed interface StopReason {
    /** A signal asked for it. */
    record Requested() implements StopReason {}

    /** An operator removed the running node from the cluster, or revoked its join. */
    record Removed() implements StopReason {}

    /** The data is damaged or old, or its node id is no longer a member. Peers must replace it. */
    record UntrustedData(String detail) implements StopReason {}

    /** One store is damaged. The node replaces it, and keeps its id and its other data. */
    record DamagedStore(Path storeDirectory, DamageMark mark) implements StopReason {}

    /** The data is intact, and the node can continue when the disk has free space. */
    record FullDisk(String detail) implements StopReason {}

    record InvalidConfiguration(String detail) implements StopReason {}

    record Failure(Throwable cause) implements StopReason {}

    /** Sorts {@code failure} by its chain of causes. A full disk comes first, since it can also truncate a file. */
    static StopReason classifyFailure(Throwable failure) {
        List<Throwable> causes = new ArrayList<>();
        for (Throwable cause = failure; cause != null && !causes.contains(cause); cause = cause.getCause()) {
            causes.add(cause);
        }
        for (Throwable cause : causes) {
            // Java reports ENOSPC and EDQUOT only through the text of strerror.
            String message = String.valueOf(cause.getMessage());
            if (message.contains("No space left on device") || message.contains("Disk quota exceeded")) {
                return new FullDisk(message);
            }
        }
        for (Throwable cause : causes) {
            if (cause instanceof CorruptionException corruption) {
                String detail = String.valueOf(cause.getMessage());
                Path storeDirectory = corruption.getStoreDirectory();
                return storeDirectory == null
                        ? new UntrustedData(detail)
                        : new DamagedStore(storeDirectory, new DamageMark(detail, corruption.getTableFileNames()));
            }
            if (cause instanceof ConfigurationException
                    || cause instanceof OutdatedRecoveryException
                    || cause instanceof UnsupportedVersionException) {
                return new InvalidConfiguration(String.valueOf(cause.getMessage()));
            }
        }
        return new Failure(failure);
    }
}
