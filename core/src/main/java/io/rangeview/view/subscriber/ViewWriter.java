package io.rangeview.view.subscriber;

import io.rangeview.codec.ByteWriter;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.segment.FeedGenerations;
import io.rangeview.view.stream.FeedPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's view rows and feed records, one batch at a time, and keeps the gate in step with the store. The loop writes a
 * small batch itself while it has time. What arrives during a worker's write forms the next batch.
 */
final class ViewWriter {
    private static final long NO_LIVE_ROWS = -1;
    private static final long NANOS_PER_OPERATION = 700;
    private static final long MAX_LOOP_BATCH_BYTES = 256 << 10;

    private final ShardRuntime runtime;
    private final ViewStorage storage;
    private final @Nullable ResidentAccess loopAccess;
    private final ViewGate gate;
    private final FeedRegistry registry;
    private final GatePublisher gatePublisher;
    private final CoalescedTask dispatcher;
    private final RangeSetCodec rangeSetCodec = new RangeSetCodec();
    private final ByteWriter recordBuffer = new ByteWriter();
    private final Set<IncomingFeed> advancedFeeds = new LinkedHashSet<>();
    private final Set<IncomingFeed> changedGenerationFeeds = new LinkedHashSet<>();
    private final List<IncomingFeed> changedFeeds = new ArrayList<>();
    private final List<PositionPage> changedPages = new ArrayList<>();
    private WriteSet writes = new WriteSet();
    private List<Runnable> callbacks = new ArrayList<>();
    private List<Runnable> writeObservers = new ArrayList<>();
    /** Replaces {@link #writes} while that is being written. */
    private WriteSet spareWrites = new WriteSet();

    private long batchNumber;
    private boolean isWriting;
    private long writeStartNanos;
    private long writeEndMicros;
    private long queuedSourceDelayNanos = NO_LIVE_ROWS;
    private long writtenSourceDelayNanos = NO_LIVE_ROWS;

    ViewWriter(
            ShardRuntime runtime,
            ViewStorage storage,
            ViewGate gate,
            FeedRegistry registry,
            StoppedRanges stoppedRanges) {
        this.runtime = runtime;
        this.storage = storage;
        this.loopAccess = storage.getStore().openResidentAccess();
        this.gate = gate;
        this.registry = registry;
        this.gatePublisher = new GatePublisher(gate, runtime.shardIndex(), registry, stoppedRanges);
        this.dispatcher = new CoalescedTask(runtime.loop(), this::startWrite);
    }

    GatePublisher getGatePublisher() {
        return gatePublisher;
    }

    /** Stores each row with the current generation of its segment of {@code feed}. */
    void addMutations(IncomingFeed feed, List<RowMutation> mutations) {
        FeedRow row = new FeedRow();
        mutations.forEach(mutation -> addRow(feed, row.setMutation(mutation)));
        dispatcher.requestRun();
    }

    /** As {@link #addMutations}, for one row of a feed that {@link #markFeedChanged} or {@link #markPositionChanged} has got for this batch. */
    void addRow(IncomingFeed feed, FeedRow row) {
        if (feed.getGenerations().isEmpty()) {
            row.addTo(writes);
        } else {
            feed.getGenerations()
                    .tagMutation(row.toMutation(), storage.getLayout())
                    .addTo(writes);
        }
    }

    /** As {@link #addRow}, for a copied row that the store may hide until its flush. */
    void addDeferrableRow(IncomingFeed feed, FeedRow row) {
        int operationIndex = writes.getOperationCount();
        addRow(feed, row);
        if (!row.isDelete()) {
            writes.markDeferrable(operationIndex);
        }
    }

    /** Returns a number that changes whenever later rows go to another batch. */
    long getBatchNumber() {
        return batchNumber;
    }

    /**
     * Gives the feed's segments in {@code viewRanges} another generation, and so hides their stored rows. The caller must
     * have removed their groups, and may give them a source only after this write, which closes their gate.
     */
    void setGeneration(IncomingFeed feed, BitSet viewRanges, long generation) {
        if (generation != 0 || !feed.getGenerations().isEmpty()) {
            feed.setGenerations(feed.getGenerations().withGeneration(viewRanges, generation));
            changedGenerationFeeds.add(feed);
            markFeedChanged(feed);
            markGateChanged(feed);
        }
    }

    /** Stores the feed's record with the next batch. */
    void markFeedChanged(IncomingFeed feed) {
        if (feed.markRecordOutdated()) {
            changedFeeds.add(feed);
            PositionPage page = feed.getPositionPage();
            if (page != null && page.clearSlot(feed.getBaseRange())) {
                markPageChanged(page);
            }
        }
        dispatcher.requestRun();
    }

    /** As {@link #markFeedChanged}, after a live frame has changed only the {@code position} of {@code group}. It needs feature version 8. */
    void markPositionChanged(SegmentGroup group, FeedPosition position) {
        IncomingFeed feed = group.getFeed();
        if (feed.canUseSlot(group) && position.cursor() > 0 && position.chain() != null) {
            PositionPage page = getOrCreatePage(feed);
            page.setSlot(feed.getBaseRange(), position);
            markPageChanged(page);
        } else {
            markFeedChanged(feed);
        }
    }

    /** Moves the loaded slot of {@code feed} into its record, because the pages in memory start empty. */
    void replaceLoadedSlot(IncomingFeed feed) {
        markFeedChanged(feed);
        markPageChanged(getOrCreatePage(feed));
    }

    private PositionPage getOrCreatePage(IncomingFeed feed) {
        PositionPage page = feed.getPositionPage();
        if (page == null) {
            page = registry.getOrCreateView(feed.getViewId())
                    .getOrCreatePage(feed.getBaseRange(), runtime.shardCount());
            feed.setPositionPage(page);
        }
        return page;
    }

    private void markPageChanged(PositionPage page) {
        if (page.markChanged()) {
            changedPages.add(page);
            dispatcher.requestRun();
        }
    }

    /** Notes a change of one of the feed's groups, and publishes its view's gate state with the next batch. */
    void markGateChanged(IncomingFeed feed) {
        gatePublisher.markFeedChanged(feed);
        gatePublisher.markDue(feed.getViewId());
        dispatcher.requestRun();
    }

    /** As {@link #markGateChanged}, for a view that has other held ranges or feeds. */
    void markViewChanged(int viewId) {
        gatePublisher.invalidateSummary(viewId);
        gatePublisher.markDue(viewId);
        dispatcher.requestRun();
    }

    /**
     * Notes that a cursor has moved over indexes that change none of the feed's rows. The stored record remains true, so it
     * waits for {@link #storeAdvancedFeeds}.
     */
    void markCursorAdvanced(IncomingFeed feed) {
        advancedFeeds.add(feed);
    }

    /** Stores the records of up to {@code maxCount} feeds whose cursors have advanced, the longest waiting first. */
    void storeAdvancedFeeds(int maxCount) {
        Iterator<IncomingFeed> feeds = advancedFeeds.iterator();
        for (int count = 0; count < maxCount && feeds.hasNext(); count++) {
            IncomingFeed feed = feeds.next();
            feeds.remove();
            markFeedChanged(feed);
        }
    }

    /** Notes a change of one of the feed's groups that closes no range. The next proof publishes it. */
    void markGateOutdated(IncomingFeed feed) {
        gatePublisher.markFeedChanged(feed);
    }

    /** Publishes the gate states of all views with the next batch, because a stream has a new proof. */
    void markProofsChanged() {
        gatePublisher.markAllDue();
        dispatcher.requestRun();
    }

    /** Runs {@code callback} once the store holds everything that was added before this call. */
    void runAfterWrite(Runnable callback) {
        callbacks.add(callback);
        dispatcher.requestRun();
    }

    /** Runs {@code observer} after the next batch, without causing one. Each frame and each proof leads to a batch. */
    void observeNextWrite(Runnable observer) {
        writeObservers.add(observer);
    }

    /** Returns the cluster time at which the latest batch was stored. */
    long getWriteEndMicros() {
        return writeEndMicros;
    }

    /** Notes that the next batch has live rows, which have waited {@code sourceDelayNanos} at their source. */
    void recordLiveRows(long sourceDelayNanos) {
        queuedSourceDelayNanos = Math.max(queuedSourceDelayNanos, sourceDelayNanos);
    }

    /**
     * Returns for how long the running write has delayed live rows, plus their wait for credit at the source. It is 0 while
     * only copied rows are being written and no live row waits.
     */
    long getBacklogNanos() {
        long sourceDelayNanos = Math.max(queuedSourceDelayNanos, writtenSourceDelayNanos);
        if (!isWriting || sourceDelayNanos == NO_LIVE_ROWS) {
            return 0;
        }
        return sourceDelayNanos + runtime.getNowNanos() - writeStartNanos;
    }

    private boolean hasNextBatch() {
        return !writes.isEmpty()
                || !changedFeeds.isEmpty()
                || !changedPages.isEmpty()
                || gatePublisher.hasDueStates()
                || !callbacks.isEmpty();
    }

    private void startWrite() {
        if (isWriting || !hasNextBatch()) {
            return;
        }
        WriteSet batch = writes;
        List<Runnable> batchCallbacks = callbacks;
        writes = spareWrites;
        spareWrites = batch;
        batchNumber++;
        callbacks = new ArrayList<>();
        changedFeeds.forEach(feed -> feed.writeRecord(rangeSetCodec, recordBuffer, batch));
        changedFeeds.clear();
        changedPages.forEach(page -> page.writeRecord(batch));
        changedPages.clear();
        if (!changedGenerationFeeds.isEmpty()) {
            batchCallbacks.addAll(0, writeGenerations(batch));
        }
        Map<Integer, GateState> gateStates = gatePublisher.prepareStates();
        isWriting = true;
        writeStartNanos = runtime.getNowNanos();
        writtenSourceDelayNanos = queuedSourceDelayNanos;
        queuedSourceDelayNanos = NO_LIVE_ROWS;
        gate.getPartitionWatches().startWrite(runtime.shardIndex(), batch);
        if (batch.isEmpty() || tryWriteOnLoop(batch)) {
            finishWrite(gateStates, batchCallbacks);
        } else {
            runtime.foregroundWorkers()
                    .withUrgency(Urgency.LOW)
                    .run(() -> storage.writeRows(batch), () -> finishWrite(gateStates, batchCallbacks));
        }
    }

    private boolean tryWriteOnLoop(WriteSet batch) {
        return loopAccess != null
                && batch.getByteCount() <= MAX_LOOP_BATCH_BYTES
                && batch.getOperationCount() * NANOS_PER_OPERATION
                        <= runtime.loop().getInlineBudgetNanos(Urgency.LOW)
                && storage.tryWriteRows(loopAccess, batch);
    }

    /** Adds the changed generations to {@code batch}, and returns the actions that publish them after its write. */
    private List<Runnable> writeGenerations(WriteSet batch) {
        RangeLayout layout = storage.getLayout();
        List<Runnable> publications = new ArrayList<>(0);
        for (IncomingFeed feed : changedGenerationFeeds) {
            FeedGenerations generations = feed.getGenerations();
            generations.writeRecord(layout, feed.getViewId(), feed.getBaseRange(), batch);
            publications.add(() -> gate.publishGenerations(layout, feed.getViewId(), feed.getBaseRange(), generations));
        }
        changedGenerationFeeds.clear();
        return publications;
    }

    private void finishWrite(Map<Integer, GateState> gateStates, List<Runnable> batchCallbacks) {
        isWriting = false;
        gate.getPartitionWatches().finishWrite(runtime.shardIndex(), spareWrites);
        spareWrites.clearOperations();
        writeEndMicros = runtime.clusterClock().getTimeMicros();
        gatePublisher.publishStates(gateStates, runtime.clusterClock());
        batchCallbacks.forEach(Runnable::run);
        if (!writeObservers.isEmpty()) {
            List<Runnable> observers = writeObservers;
            writeObservers = new ArrayList<>();
            observers.forEach(Runnable::run);
        }
        if (hasNextBatch()) {
            dispatcher.requestRun();
        }
    }
}
