package io.rangeview.table.load;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.command.TableSeal;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.MissingLoadException;
import io.rangeview.table.row.RowStorage;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bulk loads of one replica, as a record of its store. Each is named by its tables. The methods that take a store block on the disk. */
public record StoredLoads(List<Load> loads) implements ProtobufMessage {
    /** @param seal null until the store has all rows */
    public record Load(List<Integer> tableIds, @Nullable TableSeal seal) implements ProtobufMessage {}

    public static StoredLoads loadRecord(StoreReader store, RangeKeyspace keyspace) {
        byte[] record = store.get(Family.STATE, getKey(keyspace));
        return record == null
                ? new StoredLoads(List.of())
                : ProtobufMessage.readMessage(new ByteReader(record), StoredLoads.class);
    }

    /** Returns null unless the load of {@code tableIds} has finished. */
    public @Nullable TableSeal findSeal(List<Integer> tableIds) {
        return loads.stream()
                .filter(load -> load.tableIds().equals(tableIds))
                .findFirst()
                .map(Load::seal)
                .orElse(null);
    }

    /** @throws MissingLoadException unless the store has the rows of {@code seal} */
    public static void checkSeal(StoreReader store, RangeKeyspace keyspace, TableSeal seal) {
        TableSeal ownSeal = loadRecord(store, keyspace).findSeal(seal.listTableIds());
        if (ownSeal == null || !ownSeal.tables().equals(seal.tables())) {
            throw new MissingLoadException(seal.listTableIds());
        }
    }

    /** Stores {@code newLoad}, and forgets the loads of tables that {@code schema} has published. */
    public static void storeLoad(Store store, RangeKeyspace keyspace, RangeSchema schema, Load newLoad) {
        Stream<Load> otherLoads = loadRecord(store, keyspace).loads.stream()
                .filter(load -> !load.tableIds().equals(newLoad.tableIds()))
                .filter(load -> isDropped(load, schema)
                        || schema.isStaged(load.tableIds().getFirst()));
        WriteSet writes = new WriteSet();
        new StoredLoads(Stream.concat(otherLoads, Stream.of(newLoad)).toList()).writeRecord(keyspace, writes);
        store.write(writes);
    }

    /** Deletes the loads of the tables that {@code schema} has dropped, with their rows. No load may be writing. */
    public static void deleteDroppedLoads(Store store, RangeKeyspace keyspace, RangeSchema schema) {
        Map<Boolean, List<Load>> loadsByIsDropped = loadRecord(store, keyspace).loads.stream()
                .collect(Collectors.partitioningBy(load -> isDropped(load, schema)));
        WriteSet writes = new WriteSet();
        for (Load load : requireNonNull(loadsByIsDropped.get(true))) {
            for (int tableId : load.tableIds()) {
                if (!InternalTables.isStored(tableId, schema.getSchema())) {
                    RowStorage.deleteRows(keyspace.getRowKeys(tableId), writes);
                    RowStorage.deleteRows(keyspace.getRowKeys(InternalTables.getExpiryIndexId(tableId)), writes);
                }
            }
        }
        if (!writes.isEmpty()) {
            new StoredLoads(requireNonNull(loadsByIsDropped.get(false))).writeRecord(keyspace, writes);
            store.write(writes);
        }
    }

    private static boolean isDropped(Load load, RangeSchema schema) {
        return !InternalTables.isStored(load.tableIds().getFirst(), schema.getSchema());
    }

    private void writeRecord(RangeKeyspace keyspace, WriteSet writes) {
        writes.put(Family.STATE, getKey(keyspace), toBytes());
    }

    private static byte[] getKey(RangeKeyspace keyspace) {
        return keyspace.getStateKey(RangeKeyspace.StateRecord.BULK_LOADS);
    }
}
