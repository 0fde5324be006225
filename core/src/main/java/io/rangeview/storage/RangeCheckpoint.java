package io.rangeview.storage;

import java.nio.ByteBuffer;

/** The files of one range at one moment. They stay readable until it is closed. One thread uses it at a time. */
public interface RangeCheckpoint extends AutoCloseable {
    FileList listFiles();

    /** Returns the records that the files hold. Closing the checkpoint closes it. */
    StoreSnapshot getSnapshot();

    /** Fills {@code output} with a part of a listed file. It blocks on the disk. */
    void readFile(String name, long offset, ByteBuffer output);

    /** Never blocks. */
    @Override
    void close();
}
