package io.rangeview.repair;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.segment.GenerationTag;
import io.rangeview.view.subscriber.ViewRangeId;
import io.rangeview.view.subscriber.ViewStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Deletes the hidden rows and unreferenced large cells that a scrub found in its snapshot. Thread-safe.
 *
 * <p>A frame may have replaced a row since the snapshot, so each key is read again, and deleted, while no shard can
 * write. That happens only while the view range's gate is open. The gate closes before the write that changes a
 * generation or admits a peer copy, so the published generations are then the stored ones, and no peer copy is writing.
 */
record HiddenRowCollector(ViewStorage storage, ViewGate gate) {
    /** Bounds how long the shards' writers wait. */
    private static final int MAX_KEYS_PER_WRITE = 32;

    /** A key in {@link Family#ROWS} or {@link Family#LARGE_CELLS}. */
    record Candidate(Family family, byte[] key) {}

    /** Deletes the {@code candidates} that are still garbage, unless the gate closes. It blocks on the disk. */
    void deleteGarbage(ViewRangeId id, List<Candidate> candidates) {
        List<Candidate> directCandidates = new ArrayList<>();
        Map<Long, NavigableSet<byte[]>> hashedKeysByToken = new TreeMap<>();
        for (Candidate candidate : candidates) {
            if (candidate.family() == Family.LARGE_CELLS && LargeCellKeys.isHashedKey(candidate.key())) {
                hashedKeysByToken
                        .computeIfAbsent(RowKeys.getToken(candidate.key()), _ -> new TreeSet<>(Arrays::compareUnsigned))
                        .add(candidate.key());
            } else {
                directCandidates.add(candidate);
            }
        }
        deleteByRowKey(id, directCandidates);
        hashedKeysByToken.values().forEach(keys -> deleteHashedCells(id, keys));
    }

    /**
     * A hashed key does not name its row, so all rows of the token are read, while the shards write. A row can start to refer to
     * a cell only in a write that stores it. After any such write, the deletion is left to the next scrub.
     */
    private void deleteHashedCells(ViewRangeId id, NavigableSet<byte[]> keys) {
        long writeCount = storage.getHashedCellWriteCount();
        KeyRange rowKeys = KeyRange.ofPrefix(Arrays.copyOf(keys.first(), RowKeys.TOKEN_PREFIX_BYTES));
        try (StoreIterator rows = RowStorage.scanRows(storage.getStore(), rowKeys)) {
            while (!keys.isEmpty() && rows.next()) {
                LargeCellKeys cellKeys = new LargeCellKeys(rows.getKey());
                ViewRow.listLargeCells(GenerationTag.removeTag(rows.getValue()))
                        .forEach(cell -> keys.remove(cellKeys.encodeKey(cell.columnId())));
            }
        } catch (DecodingException _) {
            // The malformed row may refer to any of the keys.
            return;
        }
        storage.writeExclusively(() -> {
            WriteSet deletions = new WriteSet();
            if (gate.getStatus(id.viewId(), id.range()).isReady() && storage.getHashedCellWriteCount() == writeCount) {
                keys.forEach(key -> deletions.delete(Family.LARGE_CELLS, key));
            }
            return deletions;
        });
    }

    private void deleteByRowKey(ViewRangeId id, List<Candidate> candidates) {
        for (int start = 0; start < candidates.size(); start += MAX_KEYS_PER_WRITE) {
            List<Candidate> slice = candidates.subList(start, Math.min(candidates.size(), start + MAX_KEYS_PER_WRITE));
            // This read loads the blocks into the cache, so that the writers do not wait for the disk.
            if (!planDeletions(id, slice).isEmpty()) {
                storage.writeExclusively(() -> planDeletions(id, slice));
            }
        }
    }

    private WriteSet planDeletions(ViewRangeId id, List<Candidate> candidates) {
        WriteSet deletions = new WriteSet();
        if (gate.getStatus(id.viewId(), id.range()).isReady()) {
            StoreReader visibleRows = gate.getGenerations(id.viewId()).skipHiddenRows(storage.getStore());
            for (Candidate candidate : candidates) {
                if (!isInUse(visibleRows, candidate)) {
                    deletions.delete(candidate.family(), candidate.key());
                }
            }
        }
        return deletions;
    }

    private static boolean isInUse(StoreReader visibleRows, Candidate candidate) {
        byte[] key = candidate.key();
        if (candidate.family() == Family.ROWS) {
            return visibleRows.get(Family.ROWS, key) != null;
        }

        int rowKeyLength = key.length - Integer.BYTES;
        byte[] record = visibleRows.get(Family.ROWS, Arrays.copyOf(key, rowKeyLength));
        int columnId = new ByteReader(key, rowKeyLength, Integer.BYTES).readInt();
        try {
            return record != null
                    && LargeCells.listColumnIds(ViewRow.listLargeCells(record)).contains(columnId);
        } catch (DecodingException _) {
            // The rebuild of the malformed row's segment decides.
            return true;
        }
    }
}
