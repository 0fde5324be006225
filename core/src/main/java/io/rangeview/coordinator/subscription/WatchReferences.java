package io.rangeview.coordinator.subscription;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.coordinator.read.ReferenceResolver;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.request.subscription.WatchResult;
import io.rangeview.schema.Values;
import io.rangeview.table.read.ReferencingResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the base references of one bucket's {@code result}, as a read does. If a value is gone, the subscriber gets the newer row, or a delete.
 * The watch lists that key again once the view has the write. It may never list another key that the row has had meanwhile, so a newer row with a
 * new key discards the result.
 */
record WatchReferences(
        ReadRequest read, WatchResult result, @Nullable WatchPosition oldPosition) {
    private static final int MIN_KEYED_BUCKET_COUNT = 2;

    /** Returns a read whose rows end with their stored keys. */
    ReadRequest createKeyedRead() {
        return read.createBucketRead(
                read.keys(), read.rowLimit(), Math.max(MIN_KEYED_BUCKET_COUNT, read.bucketCount()));
    }

    /** @param resolver that of {@link #createKeyedRead} */
    CompletableFuture<WatchResult> resolveRows(ReferenceResolver resolver, int viewRange, long nowMicros) {
        // With the time of a snapshot, the base replicas also search the values that were replaced recently.
        SnapshotId time = new SnapshotId(result.position().nodeId(), viewRange, 0, nowMicros, nowMicros);
        List<byte[]> keys = ReferencingResult.listKeys(result.referencingRows());
        return resolver.resolveResult(
                        new ReadResult(keys.size(), result.referencingRows(), null, List.of(), true, List.of(time)))
                .thenApply(resolvedResult -> addRows(keys, requireNonNull(resolvedResult)));
    }

    private WatchResult addRows(List<byte[]> keys, ReadResult resolvedResult) {
        if (resolvedResult.remainingKeys() != null
                || !resolvedResult.keyChanges().isEmpty()) {
            return result.discardChanges(oldPosition);
        }
        Set<byte[]> removedKeys = new TreeSet<>(Arrays::compareUnsigned);
        removedKeys.addAll(keys);
        int valueCount = read.selectors().size();
        int fieldCount = read.bucketCount() == 1 ? valueCount : valueCount + 1;
        List<byte @Nullable []> fields = Values.decodeFields(resolvedResult.rows());
        ByteWriter rows = new ByteWriter(result.rows().length + resolvedResult.rows().length).writeRaw(result.rows());
        for (int start = 0; start < fields.size(); start += valueCount + 1) {
            removedKeys.remove(requireNonNull(fields.get(start + valueCount)));
            rows.writeRaw(Values.encodeFields(fields.subList(start, start + fieldCount)));
        }
        List<byte[]> deletedSuffixes = new ArrayList<>(result.deletedSuffixes());
        int prefixLength = read.keys().start().length;
        removedKeys.forEach(key -> deletedSuffixes.add(Arrays.copyOfRange(key, prefixLength, key.length)));
        return new WatchResult(
                result.isReset(),
                result.isEnd(),
                result.position(),
                deletedSuffixes,
                result.rowCount() + resolvedResult.rowCount(),
                rows.finishArray(),
                new byte[0]);
    }
}
