package io.rangeview.storage.rocks;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.ReadError;
import io.rangeview.storage.StorageException;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's errors into damaged data, which peers can replace, and other failures, which need an operator. */
final class RocksErrors {
    /** RocksDB names a file only in the text of its status. */
    private static final Pattern TABLE_FILE_NAME = Pattern.compile("\\d+\\.sst\\b");

    private static final Pattern UNREADABLE_FILE_NAME = Pattern.compile("/([\\w.-]+): (?=([^:]+))");

    private RocksErrors() {}

    static StorageException translate(Path directory, RocksDBException exception) {
        Status status = exception.getStatus();
        String detail = String.valueOf(exception.getMessage());
        if ((status != null && status.getSubCode() == Status.SubCode.NoSpace) || FileErrors.isDiskFull(exception)) {
            return new StorageException("the disk of the store in " + directory + " is full: " + detail, exception);
        }
        // RocksJava has no status code for a missing file.
        boolean isFileMissing = detail.contains("No such file or directory")
                || detail.contains("does not exist")
                || detail.contains("Column family not found");
        boolean isCorruption = status != null && status.getCode() == Status.Code.Corruption;
        // RocksDB reports some read errors as corruption, such as those of a manifest.
        boolean isUnreadable = (detail.contains("While pread") || detail.contains("While reading") || isCorruption)
                && ReadError.isNamedIn(detail);
        if (isFileMissing || isUnreadable || isCorruption) {
            CorruptionException damage = new CorruptionException(
                            "the store in " + directory + " is damaged: " + detail, exception)
                    .confineToStore(directory)
                    .confineToTableFiles(TABLE_FILE_NAME
                            .matcher(detail)
                            .results()
                            .map(MatchResult::group)
                            .toList());
            return isUnreadable ? damage.markAsReadError(findUnreadableFile(directory, detail)) : damage;
        }
        return new StorageException("the store in " + directory + " failed: " + detail, exception);
    }

    private static @Nullable Path findUnreadableFile(Path directory, String detail) {
        return UNREADABLE_FILE_NAME
                .matcher(detail)
                .results()
                .filter(match -> ReadError.isNamedIn(match.group(2)))
                .map(match -> directory.resolve(match.group(1)))
                .findFirst()
                .orElse(null);
    }
}
