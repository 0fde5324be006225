package io.rangeview.peercopy;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowStorage;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.subscriber.CopiedSegment;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PeerCopyCheckpointTest {
    private static final KeyRange KEYS = new ViewRangeId(2, 0).getKeys(new RangeLayout(1));
    private static final byte[] ROW_KEY = KeyRange.getSuccessor(KEYS.start());

    private static final KeyRange MISSING_KEYS = KEYS.withStart(KeyRange.getSuccessor(ROW_KEY));

    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));

    @BeforeEach
    void storeFirstRow() {
        var checkpoint = new PeerCopyCheckpoint(listSegments(10), List.of(MISSING_KEYS));
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, ROW_KEY, new byte[1]);
        checkpoint.writeSegments(KEYS, writes);
        checkpoint.writeMissingKeys(KEYS, writes);
        store.write(writes);
    }

    @Test
    void spansTheIndexesOfAllSnapshotsAfterResuming() {
        PeerCopyCheckpoint resumed = PeerCopyCheckpoint.loadOrReset(store, KEYS).addSnapshot(listSegments(20));

        assertThat(resumed.missingKeys()).containsExactly(MISSING_KEYS);
        assertThat(resumed.segments().getFirst().position())
                .isEqualTo(new FeedPosition(SegmentState.COMPLETE, 10, 20, 20L, null));
    }

    @Test
    void deletesTheRowsIfItsKeyIsDamaged() {
        byte[] key = LargeCells.encodeKey(KEYS.start(), 2);
        byte[] record = store.get(Family.LARGE_CELLS, key);
        record[KEYS.start().length] ^= 1;
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, key, record);
        store.write(writes);

        assertThat(PeerCopyCheckpoint.loadOrReset(store, KEYS).missingKeys()).containsExactly(KEYS);
        assertThat(RowStorage.hasRecords(store, KEYS)).isFalse();
    }

    @Test
    void deletesRowsThatTheStoreStillHides() {
        PeerCopyCheckpoint.deleteRows(store, KEYS);
        store.flush();
        store.setAutomaticFlushProbability(0);
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, ROW_KEY, new byte[1]);
        writes.markDeferrable(0);
        store.write(writes);

        PeerCopyCheckpoint.deleteRows(store, KEYS);

        store.flush();
        assertThat(RowStorage.hasRecords(store, KEYS)).isFalse();
    }

    @Test
    void deletesTheRowsOfAPartWithoutACheckpoint() {
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, MISSING_KEYS.start(), new byte[1]);
        store.write(writes);

        PeerCopyCheckpoint.loadOrReset(store, KEYS);

        assertThat(store.get(Family.ROWS, MISSING_KEYS.start())).isNull();
        assertThat(store.get(Family.ROWS, ROW_KEY)).isNotNull();
    }

    @Test
    void tracksPartsThatEndOutOfOrder() {
        KeyRange middleKeys = new KeyRange(ROW_KEY, MISSING_KEYS.start());

        var checkpoint = new PeerCopyCheckpoint(List.of(), List.of(KEYS)).addPart(middleKeys);

        assertThat(checkpoint.missingKeys()).containsExactly(KEYS.withEnd(ROW_KEY), MISSING_KEYS);
        assertThat(checkpoint
                        .addPart(MISSING_KEYS)
                        .addPart(KEYS.withEnd(ROW_KEY))
                        .missingKeys())
                .isEmpty();
    }

    private static List<CopiedSegment> listSegments(long index) {
        return List.of(new CopiedSegment(0, FeedPosition.createExact(index, index)));
    }
}
