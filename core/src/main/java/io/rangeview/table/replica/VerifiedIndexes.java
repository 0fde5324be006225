package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RangeKeyspace.StateRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stores the indexes at which a majority has verified a shard's replicas, so that after a restart an audit starts there. */
final class VerifiedIndexes {
    private final ShardRuntime runtime;
    private final Store store;
    private Map<BaseReplica, Long> storedIndexes = Map.of();

    VerifiedIndexes(ShardRuntime runtime, Store store) {
        this.runtime = runtime;
        this.store = store;
    }

    /** Returns 0 if no index is stored. It blocks on the disk. */
    static long loadIndex(StoreReader store, RangeKeyspace keyspace) {
        return loadIndex(store, keyspace.getStateKey(StateRecord.VERIFIED_INDEX));
    }

    /** Returns the index after which the audit of a sole survivor starts. It blocks on the disk. */
    static long loadMergedIndex(StoreReader store, RangeKeyspace keyspace) {
        return Math.max(loadIndex(store, keyspace), loadIndex(store, keyspace.getStateKey(StateRecord.MERGED_INDEX)));
    }

    static void writeMergedIndex(RangeKeyspace keyspace, long index, WriteSet writes) {
        writeIndex(keyspace.getStateKey(StateRecord.MERGED_INDEX), index, writes);
    }

    /** Needs no flush: a crash rewinds the indexes together with the rows. */
    void storeIndexes(List<BaseReplica> replicas) {
        Map<BaseReplica, Long> indexes = new HashMap<>();
        List<WriteBarrier> barriers = new ArrayList<>();
        WriteSet writes = new WriteSet();
        for (BaseReplica replica : replicas) {
            long index = replica.getDriftDetector().getMajorityIndex();
            indexes.put(replica, index);
            if (index > storedIndexes.getOrDefault(replica, 0L)) {
                writeIndex(replica.getKeyspace().getStateKey(StateRecord.VERIFIED_INDEX), index, writes);
                barriers.add(replica.getMember().getBarrier());
            }
        }
        storedIndexes = indexes;
        if (!barriers.isEmpty()) {
            barriers.forEach(WriteBarrier::beginTask);
            runtime.foregroundWorkers().run(() -> store.write(writes), () -> barriers.forEach(WriteBarrier::endTask));
        }
    }

    private static long loadIndex(StoreReader store, byte[] key) {
        byte[] record = store.get(Family.STATE, key);
        return record == null ? 0 : new ByteReader(record).readVarLong();
    }

    private static void writeIndex(byte[] key, long index, WriteSet writes) {
        writes.put(Family.STATE, key, new ByteWriter().writeVarLong(index).toByteArray());
    }
}
