package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The hashes of the elements that a write removes by value from the lists of one row. Immutable. */
public final class RemovedValues implements Encodable {
    public static final RemovedValues NONE = new RemovedValues(new int[0]);

    /** A set with more hashes is truncated, and matches every value. */
    private static final int MAX_HASH_COUNT = 256;

    private final int[] hashes;

    private RemovedValues(int[] hashes) {
        this.hashes = hashes;
    }

    public static RemovedValues collectHashes(IntStream hashes) {
        return new RemovedValues(hashes.limit(MAX_HASH_COUNT + 1).toArray());
    }

    RemovedValues addValues(RemovedValues other) {
        return other.hashes.length == 0 || isTruncated()
                ? this
                : collectHashes(IntStream.concat(Arrays.stream(hashes), Arrays.stream(other.hashes)));
    }

    boolean mayContainAny(Set<Integer> valueHashes) {
        return isTruncated() ? !valueHashes.isEmpty() : Arrays.stream(hashes).anyMatch(valueHashes::contains);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(Arrays.stream(hashes).boxed().toList(), (hash, output) -> output.writeInt(hash));
    }

    static RemovedValues readFrom(ByteReader reader) {
        return collectHashes(reader.readList(ByteReader::readInt).stream().mapToInt(Integer::intValue));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RemovedValues values && Arrays.equals(hashes, values.hashes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(hashes);
    }

    public IntStream streamHashes() {
        return Arrays.stream(hashes);
    }

    public boolean isTruncated() {
        return hashes.length > MAX_HASH_COUNT;
    }
}
