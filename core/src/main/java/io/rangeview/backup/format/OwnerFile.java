package io.rangeview.backup.format;

import java.util.Collection;
import java.util.Optional;
import java.util.UUID;

/**
 * Reserves a location for one cluster, so that its newest backup is never that of another. The cluster id is in the file's
 * name, so two clusters that reserve a location concurrently do not overwrite each other's file.
 */
public record OwnerFile(UUID clusterId) {
    private static final String SUFFIX = ".owner";

    public String getFileName() {
        return Manifest.DIRECTORY + "/" + clusterId + SUFFIX;
    }

    public byte[] encodeFile() {
        return BackupFile.encodeJson(getFileName(), clusterId);
    }

    /** Returns the name of another cluster's file among the {@code fileNames} of {@link Manifest#DIRECTORY}. */
    public Optional<String> findConflictingFile(Collection<String> fileNames) {
        return fileNames.stream()
                .filter(name -> name.endsWith(SUFFIX) && !name.equals(getFileName()))
                .findAny();
    }
}
