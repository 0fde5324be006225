package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of a range's image logs in {@link io.rangeview.storage.Family#CHANGE_LOG}. Each log takes one token of the range as its
 * prefix, so it is stored and moved with the range, and has its own packs.
 *
 * <pre>
 * first token + 1 + log id, with the sign bit inverted (8 bytes); index (8) and ordinal (4) of the record's last image
 * </pre>
 */
public final class ImageKeys {
    private static final int KEY_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private ImageKeys() {}

    /** Returns false for a key of the change log itself. */
    public static boolean isImageKey(byte[] key) {
        return key.length == KEY_BYTES;
    }

    public static KeyRange getKeysOfAllLogs(RangeKeyspace keyspace) {
        return new KeyRange(
                encodeKey(keyspace, 0, ImagePosition.MIN), encodeKey(keyspace, Integer.MAX_VALUE, ImagePosition.MAX));
    }

    /** Returns the keys of the records that end at {@code firstPosition} or later. */
    public static KeyRange getKeys(RangeKeyspace keyspace, int logId, ImagePosition firstPosition) {
        return new KeyRange(encodeKey(keyspace, logId, firstPosition), encodeKey(keyspace, logId, ImagePosition.MAX));
    }

    /** Returns the ids of the range's logs that have a record in {@code store}. It blocks on the disk. */
    public static List<Integer> listStoredLogIds(StoreReader store, RangeKeyspace keyspace) {
        List<Integer> logIds = new ArrayList<>();
        KeyRange keys = getKeysOfAllLogs(keyspace);
        while (true) {
            try (StoreIterator records =
                    store.openIterator(Family.CHANGE_LOG, keys.start(), keys.end(), false, false)) {
                if (!records.next()) {
                    return logIds;
                }
                logIds.add((int) (ByteReader.getLong(records.getKey(), 0) - getPrefix(keyspace, 0)));
                keys = keys.withStart(encodeKey(keyspace, logIds.getLast() + 1, ImagePosition.MIN));
            }
        }
    }

    static byte[] encodeKey(RangeKeyspace keyspace, int logId, ImagePosition position) {
        return new ByteWriter(KEY_BYTES)
                .writeLong(getPrefix(keyspace, logId))
                .writeLong(position.index())
                .writeInt(position.ordinal())
                .finishArray();
    }

    static ImagePosition decodePosition(byte[] key) {
        return new ImagePosition(ByteReader.getLong(key, Long.BYTES), ByteReader.getInt(key, 2 * Long.BYTES));
    }

    private static long getPrefix(RangeKeyspace keyspace, int logId) {
        return (keyspace.layout().getFirstToken(keyspace.range()) + 1 + logId) ^ Long.MIN_VALUE;
    }
}
