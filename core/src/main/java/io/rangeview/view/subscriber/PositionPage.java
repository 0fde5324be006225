package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.view.stream.FeedPosition;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The positions to which live frames have advanced some feeds of one view and shard since their own records were written. A batch so stores one
 * record for the frames of many feeds. It is in the STATE family, and needs feature version 8. Not thread-safe.
 *
 * <pre>
 * key      view id, base range of the first slot, difference between the base ranges of two slots (4 bytes each)
 * value    for each slot: cursor, or 0 if the slot is unused, and delta chain (8 bytes each)
 * </pre>
 *
 * <p>Invariant: a slot is set only while its feed's stored record has one exact group and is otherwise current, and the batch that replaces the
 * record clears the slot. {@link LostViewRanges} clears none, but leaves no such record. So a record and its slot describe the stored rows (I7).
 */
final class PositionPage {
    static final int KEY_BYTES = 3 * Integer.BYTES;

    private static final int SLOT_COUNT = 32;
    private static final int SLOT_BYTES = 2 * Long.BYTES;

    private final byte[] key;
    private final int shardCount;
    private final ByteBuffer slots = ByteBuffer.allocate(SLOT_COUNT * SLOT_BYTES);
    private int usedSlotCount;
    private boolean isChanged;

    /** Creates the empty page that has the slot of {@code baseRange}. */
    PositionPage(int viewId, int baseRange, int shardCount) {
        this.shardCount = shardCount;
        this.key = new ByteWriter(KEY_BYTES)
                .writeInt(viewId)
                .writeInt(getFirstBaseRange(baseRange, shardCount))
                .writeInt(shardCount)
                .finishArray();
    }

    /** Returns the base range of the first slot of the page of {@code baseRange}. */
    static int getFirstBaseRange(int baseRange, int shardCount) {
        return baseRange - getSlot(baseRange, shardCount) * shardCount;
    }

    /** Passes each used slot of a stored page to the feed of its base range, if {@code feedFinder} has one. */
    static void applyRecord(byte[] key, byte[] record, IntFunction<@Nullable IncomingFeed> feedFinder) {
        int firstBaseRange = ByteReader.getInt(key, Integer.BYTES);
        int shardCount = ByteReader.getInt(key, 2 * Integer.BYTES);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            IncomingFeed feed = feedFinder.apply(firstBaseRange + slot * shardCount);
            if (feed == null) {
                continue;
            }
            if (record.length != SLOT_COUNT * SLOT_BYTES) {
                feed.discardSlot(new DecodingException(
                        "its position page has " + record.length + " bytes, expected " + SLOT_COUNT * SLOT_BYTES));
            } else if (ByteReader.getLong(record, slot * SLOT_BYTES) != 0) {
                feed.applySlot(FeedPosition.createExact(
                        ByteReader.getLong(record, slot * SLOT_BYTES),
                        ByteReader.getLong(record, slot * SLOT_BYTES + Long.BYTES)));
            }
        }
    }

    /** {@code position} must be exact, and after the first log index. */
    void setSlot(int baseRange, FeedPosition position) {
        int offset = getSlot(baseRange, shardCount) * SLOT_BYTES;
        usedSlotCount += slots.getLong(offset) == 0 ? 1 : 0;
        slots.putLong(offset, position.cursor()).putLong(offset + Long.BYTES, requireNonNull(position.chain()));
    }

    /** Returns whether the slot was used. */
    boolean clearSlot(int baseRange) {
        int offset = getSlot(baseRange, shardCount) * SLOT_BYTES;
        boolean wasUsed = slots.getLong(offset) != 0;
        usedSlotCount -= wasUsed ? 1 : 0;
        slots.putLong(offset, 0);
        return wasUsed;
    }

    /** Returns whether this is the first change since {@link #writeRecord}. */
    boolean markChanged() {
        boolean isFirstChange = !isChanged;
        isChanged = true;
        return isFirstChange;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is its whole array.
    void writeRecord(WriteSet writes) {
        isChanged = false;
        if (usedSlotCount == 0) {
            writes.delete(Family.STATE, key);
        } else {
            writes.put(Family.STATE, new ByteSlice(key), new ByteSlice(slots.array()));
        }
    }

    private static int getSlot(int baseRange, int shardCount) {
        return baseRange / shardCount % SLOT_COUNT;
    }
}
