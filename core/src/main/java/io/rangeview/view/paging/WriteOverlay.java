package io.rangeview.view.paging;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts and deletes in memory that take precedence over the records of a snapshot. Immutable. */
public final class WriteOverlay {
    public static final WriteOverlay EMPTY = new WriteOverlay(new WriteSet());

    private final Map<Family, NavigableMap<byte[], WriteSet.Operation>> operationsByFamily =
            new EnumMap<>(Family.class);

    /** {@code writes} must have no range delete. */
    public WriteOverlay(WriteSet writes) {
        for (WriteSet.Operation operation : writes.getOperations()) {
            byte[] key = operation instanceof WriteSet.Put put ? put.key() : ((WriteSet.Delete) operation).key();
            operationsByFamily
                    .computeIfAbsent(operation.family(), _ -> new TreeMap<>(Arrays::compareUnsigned))
                    .put(key, operation);
        }
    }

    public boolean isEmpty() {
        return operationsByFamily.isEmpty();
    }

    /** Returns what {@code snapshot} would hold after the writes. */
    public StoreReader applyTo(StoreReader snapshot) {
        return isEmpty() ? snapshot : new OverlayReader(snapshot);
    }

    private final class OverlayReader implements StoreReader {
        private final StoreReader snapshot;

        OverlayReader(StoreReader snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            NavigableMap<byte[], WriteSet.Operation> operations = operationsByFamily.get(family);
            WriteSet.Operation operation = operations == null ? null : operations.get(key);
            if (operation == null) {
                return snapshot.get(family, key);
            }
            return operation instanceof WriteSet.Put put ? put.value() : null;
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            StoreIterator records = snapshot.openIterator(family, start, end, isReversed, isBulkScan);
            NavigableMap<byte[], WriteSet.Operation> operations = operationsByFamily.get(family);
            if (operations == null || Arrays.compareUnsigned(start, end) >= 0) {
                return records;
            }
            NavigableMap<byte[], WriteSet.Operation> selected = operations.subMap(start, true, end, false);
            return new OverlayIterator(records, isReversed ? selected.descendingMap() : selected);
        }
    }

    private static final class OverlayIterator implements StoreIterator {
        private final StoreIterator records;
        private final Comparator<? super byte[]> order;
        private final Iterator<Map.Entry<byte[], WriteSet.Operation>> operations;
        private Map.@Nullable Entry<byte[], WriteSet.Operation> nextOperation;

        /** Null if the position is that of {@link #records}. */
        private WriteSet.@Nullable Put currentPut;

        private boolean hasRecord;
        private boolean isRecordConsumed = true;

        OverlayIterator(StoreIterator records, NavigableMap<byte[], WriteSet.Operation> operations) {
            this.records = records;
            this.order = requireNonNull(operations.comparator());
            this.operations = operations.entrySet().iterator();
            advanceOperation();
        }

        @Override
        public boolean next() {
            currentPut = null;
            while (true) {
                if (isRecordConsumed) {
                    hasRecord = records.next();
                }
                Map.Entry<byte[], WriteSet.Operation> operation = nextOperation;
                if (operation == null) {
                    isRecordConsumed = hasRecord;
                    return hasRecord;
                }
                int comparison = hasRecord ? order.compare(records.getKey(), operation.getKey()) : 1;
                isRecordConsumed = comparison <= 0;
                if (comparison < 0) {
                    return true;
                }
                advanceOperation();
                if (operation.getValue() instanceof WriteSet.Put put) {
                    currentPut = put;
                    return true;
                }
            }
        }

        @Override
        public byte[] getKey() {
            return currentPut == null ? records.getKey() : currentPut.key();
        }

        @Override
        public byte[] getValue() {
            return currentPut == null ? records.getValue() : currentPut.value();
        }

        @Override
        public ByteReader borrowValue() {
            return currentPut == null ? records.borrowValue() : new ByteReader(currentPut.value());
        }

        @Override
        public void close() {
            records.close();
        }

        private void advanceOperation() {
            nextOperation = operations.hasNext() ? operations.next() : null;
        }
    }
}
