package io.rangeview.server;

import io.rangeview.cluster.metadata.OutdatedRecoveryException;
import io.rangeview.cluster.metadata.UnsupportedVersionException;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.directory.DamageMark;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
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

    /** A read failed with an error of the device. Whether that is damage is not known yet. */
    record ReadError(CorruptionException error) implements StopReason {}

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
            if (FileErrors.isDiskFull(cause)) {
                return new FullDisk(String.valueOf(cause.getMessage()));
            }
        }
        for (Throwable cause : causes) {
            if (cause instanceof CorruptionException corruption) {
                return corruption.isReadError() ? new ReadError(corruption) : classifyDamage(corruption);
            }
            if (cause instanceof ConfigurationException
                    || cause instanceof OutdatedRecoveryException
                    || cause instanceof UnsupportedVersionException) {
                return new InvalidConfiguration(String.valueOf(cause.getMessage()));
            }
        }
        return new Failure(failure);
    }

    static StopReason classifyDamage(CorruptionException damage) {
        String detail = String.valueOf(damage.getMessage());
        Path storeDirectory = damage.getStoreDirectory();
        return storeDirectory == null
                ? new UntrustedData(detail)
                : new DamagedStore(storeDirectory, new DamageMark(detail, damage.getTableFileNames()));
    }
}
