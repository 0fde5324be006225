package io.rangeview.table.edit;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.ErrorTag;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.Stamp;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The elements of one list that a repeated or delayed copy must not store again: copied elements that were removed or replaced,
 * and originals that a copy has matched, whose removal leaves no tombstone. A key is the element's timestamp, the hash of its value,
 * and an ordinal that counts the tombstones of equal elements.
 *
 * <p>One further tombstone, with an empty key, has the leader's time of the list's last prepend, removal or index write.
 * Another, with a key of one byte, stands for all elements that were removed or replaced at {@link #MAX_TOMBSTONE_COUNT},
 * and one with two bytes for all originals that were matched there.
 */
final class CopyTombstones {
    /** Far below the limit of {@link ElementCountCheck}, so that these tombstones refuse no removal. */
    private static final int MAX_TOMBSTONE_COUNT = 10_000;

    private static final int ORDINAL_OFFSET = 2 * Long.BYTES;
    private static final int OVERFLOW_KEY_LENGTH = 1;
    private static final int UNRECORDED_MATCH_KEY_LENGTH = 2;

    /** Twice the longest time between the read of a comparison and its replacement. */
    private static final long LAST_EDIT_LIFETIME_SECONDS = TimeUnit.HOURS.toSeconds(2);

    private final NavigableMap<byte[], Stamp> stamps = new TreeMap<>(Arrays::compareUnsigned);

    /** How many tombstones the copies in this log entry have used, by the key with ordinal 0. */
    private final NavigableMap<byte[], Integer> usedCounts = new TreeMap<>(Arrays::compareUnsigned);

    private @Nullable Stamp lastEdit;
    private @Nullable Stamp overflowStamp;
    private @Nullable Stamp unrecordedMatchStamp;

    void loadTombstone(ElementStamps.Tombstone tombstone, long leaderTimeMicros) {
        if (tombstone.stamp().isExpired(leaderTimeMicros)) {
            return;
        }
        if (tombstone.key().length == 0) {
            lastEdit = tombstone.stamp();
        } else if (tombstone.key().length == OVERFLOW_KEY_LENGTH) {
            overflowStamp = tombstone.stamp();
        } else if (tombstone.key().length == UNRECORDED_MATCH_KEY_LENGTH) {
            unrecordedMatchStamp = tombstone.stamp();
        } else {
            stamps.put(tombstone.key(), tombstone.stamp());
        }
    }

    /** Records a prepend, a removal or an index write, even one without effect: the list may lack the element that it names. */
    void recordEdit(WriteOrder order) {
        if (!order.isFormat3()) {
            long micros = order.leaderTimeMicros();
            lastEdit = new Stamp(
                    micros,
                    StampOrigin.NONE,
                    TimeUnit.MICROSECONDS.toSeconds(micros) + LAST_EDIT_LIFETIME_SECONDS,
                    false);
        }
    }

    /** @throws RequestException if {@code order} is that of a replacement which would undo an edit */
    void checkReplacement(WriteOrder order) {
        if (order.readMicros() == RowOperation.REPLACEMENT_READ_TIME
                && lastEdit != null
                && lastEdit.micros() > order.timestamp().micros()) {
            throw new RequestException(
                    RequestException.Kind.INVALID,
                    ErrorTag.OUTDATED_REPLACEMENT.tagMessage(
                            "The write was not applied: a list has had a prepend, a removal or an index write since its timestamp"));
        }
    }

    /** Records that the element with {@code elementStamp} and {@code value} is removed or replaced. */
    void recordRemoval(Stamp elementStamp, byte[] value, WriteOrder order) {
        boolean isCopy = StampOrigin.isCopy(elementStamp.origin());
        if (stamps.size() >= MAX_TOMBSTONE_COUNT || (!isCopy && unrecordedMatchStamp != null)) {
            // This includes an original, which a copy may have matched without adding a tombstone.
            overflowStamp = renewStamp(overflowStamp, order);
        } else if (isCopy) {
            addTombstone(elementStamp.micros(), value, order);
        }
    }

    private static Stamp renewStamp(@Nullable Stamp oldStamp, WriteOrder order) {
        Stamp newStamp = order.createTombstoneStamp();
        Stamp latest = oldStamp != null && oldStamp.micros() > newStamp.micros() ? oldStamp : newStamp;
        return new Stamp(latest.micros(), latest.origin(), newStamp.expiresAtSeconds(), latest.isOfCurrentWrite());
    }

    private void addTombstone(long elementMicros, byte[] value, WriteOrder order) {
        long hash = Hashes.hashBytes(value);
        var equalStamps =
                stamps.subMap(createKey(elementMicros, hash, 0), createKey(elementMicros, hash, Integer.MAX_VALUE));
        int ordinal = equalStamps.isEmpty() ? 0 : getOrdinal(equalStamps.lastKey()) + 1;
        putTombstone(createKey(elementMicros, hash, ordinal), order);
    }

    /** Uses up a tombstone for an original that a copy has matched, and adds it unless an earlier copy has. */
    void recordMatchedOriginal(byte[] value, WriteOrder order) {
        byte[] key = takeNextKey(value, order);
        putTombstone(key, order);
        if (!order.isFormat3() && !stamps.containsKey(key)) {
            unrecordedMatchStamp = renewStamp(unrecordedMatchStamp, order);
        }
    }

    /**
     * Uses up a tombstone for a copied element that matches no stored one, and returns whether there was one. It ignores the
     * tombstones of the current write.
     *
     * @throws RequestException if there is none, but the element may have been removed after the list reached its limit
     */
    boolean takeTombstone(byte[] value, WriteOrder order) {
        Stamp stamp = stamps.isEmpty() ? null : stamps.get(takeNextKey(value, order));
        if (stamp == null && overflowStamp != null && order.readMicros() != RowOperation.REPLACEMENT_READ_TIME) {
            throw new RequestException(
                    RequestException.Kind.INVALID,
                    "The copy could restore removed elements, because a list has reached the limit of "
                            + MAX_TOMBSTONE_COUNT + " tombstones for earlier copies; use compare --fix for this row");
        }
        return stamp != null && !stamp.isOfCurrentWrite();
    }

    private byte[] takeNextKey(byte[] value, WriteOrder order) {
        long micros = order.timestamp().micros();
        long hash = Hashes.hashBytes(value);
        return createKey(micros, hash, usedCounts.merge(createKey(micros, hash, 0), 1, Integer::sum) - 1);
    }

    private void putTombstone(byte[] key, WriteOrder order) {
        if (!order.isFormat3() && stamps.size() < MAX_TOMBSTONE_COUNT) {
            stamps.putIfAbsent(key, order.createTombstoneStamp());
        }
    }

    void removeMatchingTombstones(Predicate<Stamp> isRemoved) {
        stamps.values().removeIf(isRemoved);
        if (overflowStamp != null && isRemoved.test(overflowStamp)) {
            overflowStamp = null;
        }
        if (unrecordedMatchStamp != null && isRemoved.test(unrecordedMatchStamp)) {
            unrecordedMatchStamp = null;
        }
    }

    void appendTombstones(List<ElementStamps.Tombstone> output) {
        if (lastEdit != null) {
            output.add(new ElementStamps.Tombstone(new byte[0], lastEdit));
        }
        if (overflowStamp != null) {
            output.add(new ElementStamps.Tombstone(new byte[OVERFLOW_KEY_LENGTH], overflowStamp));
        }
        if (unrecordedMatchStamp != null) {
            output.add(new ElementStamps.Tombstone(new byte[UNRECORDED_MATCH_KEY_LENGTH], unrecordedMatchStamp));
        }
        stamps.forEach((key, stamp) -> output.add(new ElementStamps.Tombstone(key, stamp)));
    }

    /** Omits the ordinal 0. */
    private static byte[] createKey(long elementMicros, long hash, int ordinal) {
        ByteWriter key = new ByteWriter().writeLong(elementMicros).writeLong(hash);
        return (ordinal == 0 ? key : key.writeInt(ordinal)).finishArray();
    }

    private static int getOrdinal(byte[] key) {
        return key.length == ORDINAL_OFFSET ? 0 : ByteBuffer.wrap(key).getInt(ORDINAL_OFFSET);
    }
}
