package io.rangeview.storage;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The files of one range's store.
 *
 * @param storeId names the store. A file of one store that keeps its name and size keeps its content
 * @param sizesByName in bytes
 */
public record FileList(long storeId, SortedMap<String, Long> sizesByName) implements Encodable {
    public static final FileList EMPTY = new FileList(0, Collections.emptySortedMap());

    private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,63}");

    public long countBytes() {
        return sizesByName.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the files of this list that {@code heldFiles} lacks. */
    public FileList subtractFiles(FileList heldFiles) {
        var remaining = new TreeMap<>(sizesByName);
        if (heldFiles.storeId == storeId) {
            heldFiles.sizesByName.forEach(remaining::remove);
        }
        return new FileList(storeId, remaining);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(storeId).writeVarLong(sizesByName.size());
        sizesByName.forEach((name, byteCount) -> writer.writeString(name).writeVarLong(byteCount));
    }

    public static FileList readFrom(ByteReader reader) {
        long storeId = reader.readLong();
        SortedMap<String, Long> sizesByName = new TreeMap<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            String name = reader.readString();
            long byteCount = reader.readVarLong();
            if (!FILE_NAME.matcher(name).matches() || byteCount < 0) {
                throw new DecodingException(
                        "a store cannot have a file named '" + name + "' of " + byteCount + " bytes");
            }
            sizesByName.put(name, byteCount);
        }
        return new FileList(storeId, sizesByName);
    }
}
