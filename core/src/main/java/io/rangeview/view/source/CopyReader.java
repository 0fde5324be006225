package io.rangeview.view.source;

import io.rangeview.codec.ByteSlice;
import io.rangeview.metrics.Counters;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowScanner;
import io.rangeview.table.row.RowScratch;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewInput;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.stream.CopiedRows;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one chunk of a rebuild task from a store snapshot: it scans base rows in key order, each fully merged (invariant
 * I4), and divides their view rows among the destinations.
 *
 * <p>Each destination's share costs a socket write, a store write and an acknowledgement, however few rows it has. So a chunk for many
 * destinations is up to {@link #MAX_CHUNK_FACTOR} times larger, as long as no single share is.
 */
final class CopyReader {
    static final int CHUNK_BYTES = 1 << 20;

    private static final int DESTINATIONS_PER_CHUNK_FACTOR = 8;
    private static final int MAX_CHUNK_FACTOR = 8;

    /** Bounds the change log entries that one read visits for a position. */
    static final int MAX_ENTRY_COUNT = 32_768;

    private final RangeKeyspace keyspace;
    private final KeyRange tableKeys;
    private final List<Destination> destinations;
    private final Counters counters;
    private final List<CopiedRows> shares;
    private final RowScratch scratch = RowScratch.createReusable();
    private final int chunkBytes;
    private final long maxTotalBytes;
    private long largestShareBytes;
    private long scannedBytes;
    private long copiedBytes;
    private long rowCount;

    /** By each start key of a destination, the digest of the scanned records from there to the next such key. */
    private final NavigableMap<byte[], long[]> digestsByStartKey = new TreeMap<>(Arrays::compareUnsigned);

    /** One feed's share of the chunk: the rows of {@code viewRanges} from base keys of at least {@code startKey}. */
    record Destination(int viewId, BitSet viewRanges, FeedPosition position, byte[] startKey) {}

    /**
     * The snapshot's index, and the first base key after the chunk, or null at the end of the range.
     *
     * @param results one for each destination
     */
    record ChunkEnd(long index, byte @Nullable [] nextKey, List<Result> results) {}

    /** A destination's new position, or null if it has not advanced, whether its finished copy differs from the table's digest, and its rows. */
    record Result(@Nullable FeedPosition position, boolean hasWrongDigest, FrameRows rows) {
        static Result createWithoutRows(@Nullable FeedPosition position) {
            return new Result(position, false, FrameRows.wrapMutations(List.of()));
        }
    }

    CopyReader(
            RangeKeyspace keyspace,
            KeyRange tableKeys,
            List<Destination> destinations,
            Counters counters,
            int chunkBytes) {
        this.keyspace = keyspace;
        this.tableKeys = tableKeys;
        this.destinations = destinations;
        this.counters = counters;

        this.chunkBytes = chunkBytes;
        this.maxTotalBytes = (long) chunkBytes
                * Math.clamp(destinations.size() / DESTINATIONS_PER_CHUNK_FACTOR, 1, MAX_CHUNK_FACTOR);
        int shareBytes = (int) Math.min(chunkBytes, maxTotalBytes / destinations.size());
        this.shares = destinations.stream().map(_ -> new CopiedRows(shareBytes)).toList();
    }

    /**
     * Reads the destinations' rows, from the lowest of their start keys on.
     *
     * @param schema at least as new as {@code snapshot}. The destinations of a view that it has dropped get no rows
     */
    Optional<ChunkEnd> readChunk(StoreReader snapshot, RangeSchema schema) {
        ChangeLogRecord lastRecord = new ChangeLog(snapshot, keyspace).findLastRecord();
        if (lastRecord == null) {
            return Optional.empty();
        }

        CopyDigests digests = new CopyDigests(snapshot, keyspace, RowKeys.getTableId(tableKeys.start()));
        long index = lastRecord.getLastIndex();
        long chain = lastRecord.getLastChain();
        if (destinations.stream().anyMatch(destination -> isFarBehind(destination.position(), index))) {
            return Optional.of(new ChunkEnd(
                    index,
                    getStartKey(),
                    destinations.stream()
                            .map(destination -> advanceDigest(destination.position(), snapshot, digests, index))
                            .toList()));
        }
        destinations.forEach(destination -> digestsByStartKey.put(destination.startKey(), new long[1]));
        List<ViewFunction> views = destinations.stream()
                .flatMap(destination -> Stream.ofNullable(schema.findView(destination.viewId())))
                .distinct()
                .toList();
        byte[] nextKey = null;
        try (RowScanner rows = new RowScanner(snapshot, tableKeys.withStart(getStartKey()), copiesMostRows())) {
            while (nextKey == null && rows.next()) {
                if (Math.max(scannedBytes, copiedBytes) >= maxTotalBytes || largestShareBytes >= chunkBytes) {
                    nextKey = rows.getKey();
                } else {
                    copyRow(views, rows.getKey(), rows.getRecord(), rows);
                    rowCount++;
                }
            }
        }
        counters.add(Counters.Counter.SCANNED_BASE_ROWS, rowCount);
        List<Result> results = new ArrayList<>(destinations.size());
        Long tableDigest = nextKey == null ? digests.computeTableDigest(index) : null;
        for (int destinationIndex = 0; destinationIndex < destinations.size(); destinationIndex++) {
            Destination destination = destinations.get(destinationIndex);
            if (nextKey != null && Arrays.compareUnsigned(nextKey, destination.startKey()) <= 0) {
                results.add(Result.createWithoutRows(null));
                continue;
            }
            long cursor = destination.position().checkpointKey() == null
                    ? index
                    : destination.position().cursor();
            Long digest = computeDigest(destination, digests, index);
            FrameRows rows = shares.get(destinationIndex).buildRows();
            results.add(
                    nextKey == null
                            ? new Result(
                                    new FeedPosition(SegmentState.COMPLETE, cursor, index, chain, null),
                                    digest != null && tableDigest != null && !digest.equals(tableDigest),
                                    rows)
                            : new Result(
                                    new FeedPosition(SegmentState.COPYING, cursor, index, chain, nextKey, digest),
                                    false,
                                    rows));
        }
        return Optional.of(new ChunkEnd(index, nextKey, results));
    }

    private @Nullable Long computeDigest(Destination destination, CopyDigests digests, long index) {
        Long earlierDigest = digests.computeCopiedDigest(destination.position(), index);
        return earlierDigest == null
                ? null
                : digestsByStartKey.tailMap(destination.startKey()).values().stream()
                        .map(digest -> digest[0])
                        .reduce(earlierDigest, Long::sum);
    }

    private static boolean isFarBehind(FeedPosition position, long index) {
        return position.copiedDigest() != null && index - position.highWaterMark() > MAX_ENTRY_COUNT;
    }

    /** After a long pause, a copy's digest follows the change log in steps without rows, each of which is a checkpoint. */
    private Result advanceDigest(FeedPosition position, StoreReader snapshot, CopyDigests digests, long lastIndex) {
        if (!isFarBehind(position, lastIndex)) {
            return Result.createWithoutRows(null);
        }
        long index = position.highWaterMark() + MAX_ENTRY_COUNT;
        Long chain = new ChangeLog(snapshot, keyspace).findChain(index);
        Long digest = digests.computeCopiedDigest(position, index);
        return Result.createWithoutRows(new FeedPosition(
                SegmentState.COPYING, position.cursor(), index, chain, position.checkpointKey(), digest));
    }

    long getByteCount() {
        return scannedBytes + copiedBytes;
    }

    long getRowCount() {
        return rowCount;
    }

    private byte[] getStartKey() {
        return destinations.stream()
                .map(Destination::startKey)
                .min(Arrays::compareUnsigned)
                .orElseThrow();
    }

    private boolean copiesMostRows() {
        BitSet viewRanges = new BitSet();
        destinations.forEach(destination -> viewRanges.or(destination.viewRanges()));
        return 2 * viewRanges.cardinality() >= keyspace.layout().rangeCount();
    }

    private void copyRow(List<ViewFunction> views, byte[] key, byte[] record, ValueLoader loader) {
        scannedBytes += key.length + record.length;
        (digestsByStartKey.size() == 1 ? digestsByStartKey.firstEntry() : digestsByStartKey.floorEntry(key))
                        .getValue()[0] +=
                Hashes.hashRow(key, record);
        BaseRow baseRow = BaseRow.decodeLiveCells(record);
        ViewInput input = new ViewInput(key, baseRow, loader, scratch, false);
        for (int index = 0; index < views.size(); index++) {
            ViewFunction view = views.get(index);
            if (!view.hasSingleVersion(baseRow)) {
                for (ViewRow row : view.deriveRows(key, baseRow, loader)) {
                    distributeRow(
                            view,
                            key,
                            row.key(),
                            share -> share.addMutation(RowMutation.createPut(row, List.of(), loader)));
                }
                continue;
            }
            byte[] viewKey = view.deriveKey(input);
            if (viewKey != null) {
                distributeRow(view, key, viewKey, share -> addRow(view, input, viewKey, loader, share));
            }
        }
    }

    private static void addRow(
            ViewFunction view, ViewInput input, byte[] viewKey, ValueLoader loader, CopiedRows share) {
        view.deriveRecord(input);
        if (input.hasLargeCell()) {
            share.addMutation(RowMutation.createPut(input.copyRow(viewKey), List.of(), loader));
        } else {
            share.addRow(new ByteSlice(viewKey), input.getRecord(new ByteSlice()));
        }
    }

    /** Passes the share of each destination of {@code viewKey} to {@code rowAdder}. */
    private void distributeRow(ViewFunction view, byte[] baseKey, byte[] viewKey, Consumer<CopiedRows> rowAdder) {
        int viewRange = keyspace.layout().getRange(RowKeys.getToken(viewKey));
        for (int index = 0; index < destinations.size(); index++) {
            Destination destination = destinations.get(index);
            if (destination.viewId() == view.getView().id()
                    && destination.viewRanges().get(viewRange)
                    && Arrays.compareUnsigned(baseKey, destination.startKey()) >= 0) {
                CopiedRows share = shares.get(index);
                long oldShareBytes = share.getRowBytes();
                rowAdder.accept(share);
                copiedBytes += share.getRowBytes() - oldShareBytes;
                largestShareBytes = Math.max(largestShareBytes, share.getRowBytes());
            }
        }
    }
}
