package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RaftLog} in segment files (see {@link SegmentFormat}).
 *
 * <p>Callers add records to the open frame under this object's monitor, which is never held during I/O. The writer, a
 * thread in production and an event in a simulation, is woken once, then alternates {@link #writeFrame} and
 * {@link #syncFrame} until the latter returns false. After a failed write or sync the page cache cannot be trusted, so
 * the log never writes again and fails every callback.
 */
public final class SegmentedRaftLog implements RaftLog, AutoCloseable {
    private static final long MIN_SEGMENT_COUNT = 2;

    private final RaftLogOptions options;
    private final EntryReader reader;
    private final GroupRelocator relocator;
    private final ChunkedRelocator chunkedRelocator;
    private final SegmentFiles files;
    private final Runnable wakeWriter;
    private final @Nullable LogWriterThread writerThread;
    private final long syncCountAtStart;
    private final AtomicLong syncCount = new AtomicLong();

    // Guarded by this.
    private final LogState state;
    private final LogBuffer buffer;
    private boolean isSyncRequested;
    private boolean isSyncCountRequired;
    private boolean isWriterActive;
    private boolean isClosed;

    // Owned by the writer.
    private @Nullable Frame writtenFrame;
    private long writtenFirstSequence;
    private boolean isSyncCountDue;
    private @Nullable StorageException failure;

    /** The end of the last frame with records, or 0 once it has a seal. Owned by the writer. */
    private int dueSealOffset;

    private SegmentedRaftLog(
            SegmentFiles files, RaftLogOptions options, Runnable wakeWriter, @Nullable LogWriterThread writerThread)
            throws IOException {
        this.options = options;
        this.files = files;
        this.wakeWriter = wakeWriter;
        this.writerThread = writerThread;
        NavigableMap<Long, LogFile> segments = files.openFiles();
        if (segments.isEmpty()) {
            files.getSyncCountFile().checkSyncCount(0);
            state = new LogState();
            // Segment 0 counts as full, so the first frame starts segment 1.
            buffer = new LogBuffer(options, state, 0, options.segmentBytes(), 0);
        } else {
            LogRecovery recovery = new LogRecovery(segments);
            files.getSyncCountFile().checkSyncCount(recovery.getSyncCount());
            state = recovery.getState();
            syncCount.set(recovery.getSyncCount());
            buffer = new LogBuffer(
                    options,
                    state,
                    recovery.getLastSequence(),
                    recovery.getEndOffset(),
                    recovery.getLastSegmentRecordCount());
            files.resumeWriting(recovery);
            files.writeSeal(recovery.getEndOffset(), syncCount.get() + 1);
            files.flushSeal();
        }
        syncCountAtStart = syncCount.get();
        reader = new EntryReader(this, state, buffer, files);
        relocator = new GroupRelocator(this, state, buffer, options);
        chunkedRelocator = new ChunkedRelocator(this, state, buffer, options);
    }

    /**
     * Opens or creates the log in {@code directory} and starts its writer thread.
     *
     * @throws CorruptionException if synced records are damaged or a segment is missing
     */
    public static SegmentedRaftLog open(Path directory, RaftLogOptions options) {
        return open(directory, options, _ -> {});
    }

    /** As {@link #open(Path, RaftLogOptions)}. The writer passes {@code syncObserver} the nanoseconds of each frame. */
    public static SegmentedRaftLog open(Path directory, RaftLogOptions options, LongConsumer syncObserver) {
        try {
            LogWriterThread thread = new LogWriterThread(options.maxSyncIntervalNanos(), syncObserver);
            SegmentFiles files = new SegmentFiles(new FileLogDirectory(directory), options, new SplittableRandom());
            SegmentedRaftLog log = recover(files, options, thread::wake, thread);
            thread.start(log);
            return log;
        } catch (IOException exception) {
            throw new StorageException("cannot open the log in " + directory + ": " + exception, exception);
        }
    }

    /** Opens a log whose writer the caller runs after each call of {@code wakeWriter}, but not inside that call. */
    public static SegmentedRaftLog open(
            LogDirectory directory, RaftLogOptions options, RandomGenerator random, Runnable wakeWriter) {
        try {
            return recover(new SegmentFiles(directory, options, random), options, wakeWriter, null);
        } catch (IOException exception) {
            throw new StorageException("cannot open the log in " + directory + ": " + exception, exception);
        }
    }

    private static SegmentedRaftLog recover(
            SegmentFiles files, RaftLogOptions options, Runnable wakeWriter, @Nullable LogWriterThread thread)
            throws IOException {
        try {
            return new SegmentedRaftLog(files, options, wakeWriter, thread);
        } catch (IOException | RuntimeException exception) {
            files.close();
            throw exception;
        }
    }

    @Override
    public synchronized List<Integer> getGroupIds() {
        return List.copyOf(
                state.getGroups().tailMap(ChunkedRelocator.SHADOW_GROUP_ID + 1).keySet());
    }

    @Override
    public synchronized StoredGroup getGroup(int groupId) {
        GroupIndex group = state.findGroup(groupId);
        return group == null ? StoredGroup.EMPTY : group.toStoredGroup();
    }

    @Override
    public synchronized long getBaseIndex(int groupId) {
        GroupIndex group = state.findGroup(groupId);
        return group == null ? 0 : group.getBaseIndex();
    }

    @Override
    public synchronized void append(int groupId, List<Entry> entries) {
        if (entries.isEmpty()) {
            return;
        }
        GroupIndex group = state.findGroup(groupId);
        long baseIndex = group == null ? 0 : group.getBaseIndex();
        long lastIndex = group == null ? 0 : group.getLastIndex();
        long firstIndex = entries.getFirst().index();
        long endIndex = entries.getLast().index();
        if (firstIndex <= baseIndex || firstIndex > lastIndex + 1 || endIndex - firstIndex + 1 != entries.size()) {
            throw new IllegalArgumentException("cannot append " + entries.size() + " entries [" + firstIndex + ", "
                    + endIndex + "] to group " + groupId + ", which holds (" + baseIndex + ", " + lastIndex + "]");
        }
        buffer.addRecord(new LogRecord.Append(groupId, group == null ? 0 : group.getTerm(firstIndex - 1), entries));
    }

    @Override
    public synchronized void saveHardState(int groupId, StoredHardState hardState) {
        buffer.addRecord(new LogRecord.SaveHardState(groupId, hardState));
    }

    @Override
    public synchronized void resetToSnapshot(int groupId, long index, long term) {
        buffer.addRecord(new LogRecord.Reset(groupId, index, term));
        trimSegments();
    }

    @Override
    public synchronized void saveGroupValue(int groupId, byte[] value) {
        buffer.addRecord(new LogRecord.SaveGroupValue(groupId, value));
    }

    @Override
    public synchronized byte[] getGroupValue(int groupId) {
        GroupIndex group = state.findGroup(groupId);
        return group == null ? new byte[0] : group.getValue();
    }

    @Override
    public synchronized void saveNodeValue(long key, long value) {
        buffer.addRecord(new LogRecord.SaveNodeValue(key, value));
    }

    @Override
    public synchronized void removeNodeValue(long key) {
        buffer.addRecord(new LogRecord.RemoveNodeValue(key));
    }

    @Override
    public synchronized SortedMap<Long, Long> getNodeValues() {
        return new TreeMap<>(state.getNodeValues());
    }

    @Override
    public synchronized void requireDurableSyncCount() {
        isSyncCountRequired = true;
    }

    @Override
    public void requestSync(Executor executor, Runnable callback) {
        boolean isWakeNeeded;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            buffer.getOpenFrame().getWaiters().add(new Frame.Waiter(executor, callback));
            isWakeNeeded = markSyncRequested();
        }
        if (isWakeNeeded) {
            wakeWriter.run();
        }
    }

    @Override
    public void setTurnIntervalNanos(long intervalNanos) {
        if (writerThread != null) {
            writerThread.setTurnIntervalNanos(intervalNanos);
        }
    }

    @Override
    public synchronized void release(int groupId, long durableIndex, long replicatedIndex) {
        GroupIndex group = state.findGroup(groupId);
        if (group != null) {
            group.release(durableIndex, replicatedIndex);
            if (buffer.isTrimBlocker(group)) {
                trimSegments();
            }
        }
    }

    @Override
    public synchronized void pinEntries(int groupId, long pinnedIndex) {
        GroupIndex group = state.findGroup(groupId);
        if (group != null) {
            group.pin(pinnedIndex);
        }
    }

    @Override
    public synchronized List<Integer> getBlockingGroupIds() {
        return buffer.findGroupsRequiringMoreThan(
                Math.min(options.getTargetSegmentCount(), files.getSegmentCountLimit()));
    }

    @Override
    public long getMaxBytes() {
        return options.maxBytes();
    }

    @Override
    public synchronized boolean prepareRelocation() {
        return chunkedRelocator.prepareChunk();
    }

    @Override
    public void relocateChunk() {
        chunkedRelocator.relocateChunk();
    }

    @Override
    public void limitDiskBytes(long byteCount) {
        long segmentCount =
                Math.clamp(byteCount / options.segmentBytes(), MIN_SEGMENT_COUNT, options.getMaxPinnedSegmentCount());
        if (segmentCount != files.getSegmentCountLimit()) {
            files.setSegmentCountLimit(segmentCount);
            synchronized (this) {
                buffer.setSegmentCountLimit(segmentCount);
                trimSegments();
            }
            // Nothing waits for this sync. A failure that is thrown on the writer's thread would end the process.
            requestSync(_ -> {}, () -> {});
        }
    }

    @Override
    public synchronized long getUnsyncedBytes() {
        return buffer.getUnsyncedBytes();
    }

    @Override
    public long getSyncCount() {
        return syncCount.get();
    }

    @Override
    public long getSyncCountAtStart() {
        return syncCountAtStart;
    }

    @Override
    public long getDiskBytes() {
        return files.getDiskBytes();
    }

    @Override
    public List<Entry> readEntries(int groupId, long firstIndex, long lastIndex, int maxBytes) {
        return reader.readEntries(groupId, firstIndex, lastIndex, maxBytes);
    }

    /** The writer's first step: takes the open frame and writes it to its file. */
    public void writeFrame() {
        Frame frame;
        synchronized (this) {
            isSyncRequested = false;
            isSyncCountDue = isSyncCountRequired;
            isSyncCountRequired = false;
            writtenFirstSequence = state.getFirstSequence();
            frame = buffer.takeFrame();
            if (buffer.getOpenFrame().isFirstInSegment()) {
                trimSegments();
            }
        }
        writtenFrame = frame;
        if (frame.getPayloadBytes() > 0) {
            runDiskOperation(() -> files.writeFrame(frame, syncCount.get() + 1));
        }
    }

    /** The writer's second step: syncs the frame and passes on its callbacks. Returns whether another frame is due. */
    public boolean syncFrame() {
        Frame frame = writtenFrame;
        if (frame == null) {
            throw new IllegalStateException("syncFrame must follow writeFrame");
        }
        writtenFrame = null;
        boolean hasRecords = frame.getPayloadBytes() > 0;
        if (hasRecords) {
            runDiskOperation(() -> {
                files.syncFrame(frame);
                syncCount.incrementAndGet();
            });
        }
        if (isSyncCountDue) {
            runDiskOperation(() -> files.getSyncCountFile().writeSyncCount(syncCount.get()));
        }
        notifyWaiters(frame);
        runDiskOperation(this::removeTrimmedSegments);
        runDiskOperation(files::deleteSparesAboveLimit);
        if (hasRecords) {
            dueSealOffset = frame.getEndOffset();
            if (frame.isFirstInSegment()) {
                runDiskOperation(relocator::relocateStalledGroups);
            }
        }
        // The frame that is due would replace the seal, unless it turns out to be empty.
        if (!hasRecords || isIdle()) {
            runDiskOperation(this::writeSeal);
        }
        synchronized (this) {
            buffer.finishFrame(frame);
            isWriterActive = isSyncRequested;
            return isWriterActive;
        }
    }

    /** Finishes the requested syncs and closes the files. Later requests are ignored. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        if (writerThread != null) {
            writerThread.stop();
        }
        try {
            files.close();
        } catch (IOException exception) {
            throw new StorageException("cannot close the log: " + exception, exception);
        }
    }

    /** The writer's step once no frame has followed for a while. The next frame would have replaced the seal before it reached the file. */
    void flushSeal() {
        runDiskOperation(files::flushSeal);
    }

    /** Returns the number of entries in the open frame. */
    synchronized int getPendingEntryCount() {
        return buffer.getOpenFrame().getEntryCount();
    }

    private void notifyWaiters(Frame frame) {
        StorageException cause = failure;
        for (Frame.Waiter waiter : frame.getWaiters()) {
            try {
                waiter.executor().execute(cause == null ? waiter.callback() : () -> throwFailure(cause));
            } catch (RejectedExecutionException _) {
                // The shard's loop has shut down, so nothing waits for this callback.
            }
        }
    }

    private static void throwFailure(StorageException cause) {
        throw cause;
    }

    /** A flush releases dozens of segments, and each takes a sync of the directory. A requested sync waits for only one. */
    private void removeTrimmedSegments() throws IOException {
        while (files.hasSegmentBefore(writtenFirstSequence)) {
            files.removeOldestSegment();
            if (!isIdle()) {
                return;
            }
        }
    }

    private synchronized boolean isIdle() {
        return !isSyncRequested;
    }

    private void writeSeal() throws IOException {
        if (dueSealOffset != 0) {
            files.writeSeal(dueSealOffset, syncCount.get() + 1);
            dueSealOffset = 0;
        }
    }

    synchronized void trimSegments() {
        if (buffer.trimSegments() && !isClosed && markSyncRequested()) {
            wakeWriter.run();
        }
    }

    /** Returns whether the caller must wake the writer. */
    private boolean markSyncRequested() {
        boolean wasIdle = !isWriterActive;
        isSyncRequested = true;
        isWriterActive = true;
        return wasIdle;
    }

    private interface DiskOperation {
        void run() throws IOException;
    }

    private void runDiskOperation(DiskOperation operation) {
        if (failure == null) {
            try {
                operation.run();
            } catch (IOException exception) {
                failure = new StorageException("cannot write the Raft log: " + exception.getMessage(), exception);
            } catch (StorageException exception) {
                failure = exception;
            }
        }
    }
}
