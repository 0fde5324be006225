package io.rangeview.storage.log;

import java.io.IOException;
import java.util.List;

/** The file operations that the log needs, so that the same log runs on a simulated disk. */
public interface LogDirectory {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens a file, and creates it if it does not exist. */
    LogFile openFile(String name) throws IOException;

    /**
     * As {@link #openFile}, for a file that is written from its start to its end. A write may replace up to 4 KiB after its end with zeros, and is
     * certain to be readable only after {@link LogFile#flush} or {@link LogFile#sync}.
     */
    default LogFile openSegment(String name) throws IOException {
        return openFile(name);
    }

    /** Renames a file atomically. It may be open. */
    void renameFile(String oldName, String newName) throws IOException;

    void deleteFile(String name) throws IOException;

    /** Makes earlier creations, renames and deletions durable. */
    void syncNames() throws IOException;

    /** A part of a file. */
    record Extent(long offset, long length) {}

    /** Starts to read {@code extents} of a file into the page cache. It ignores any failure, which the reads report. */
    default void prefetchExtents(String name, List<Extent> extents) {}
}
