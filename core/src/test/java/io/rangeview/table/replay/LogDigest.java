package io.rangeview.table.replay;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Digests of the entries of one generated log, and of all that applying them has produced.
 *
 * @param inputBytes the lowest byte of the digest of the payloads up to each entry. A difference persists, so that locates it
 * @param outputBytes the same for all outputs, up to the end of each entry's batch
 * @param lastDigests the digest of each {@link Kind} after the last entry
 */
record LogDigest(String name, byte[] inputBytes, byte[] outputBytes, List<Long> lastDigests) implements Encodable {
    /** What a digest covers. The ordinal is stored. */
    enum Kind {
        PAYLOADS,
        OUTCOMES,
        /** The stored rows, large cells and checkpoints. */
        RECORDS,
        /** With the chains and the hashes of base and view rows. */
        CHANGE_LOG,
        VIEW_DELTAS,
        MEMORY_CHARGES
    }

    /** Returns null if this digest equals {@code recorded}, and otherwise the first difference. */
    @Nullable
    String findDifference(LogDigest recorded) {
        int inputOffset = Arrays.mismatch(inputBytes, recorded.inputBytes);
        int outputOffset = Arrays.mismatch(outputBytes, recorded.outputBytes);
        List<Kind> kinds = Arrays.stream(Kind.values())
                .filter(kind -> !getLastDigest(kind).equals(recorded.getLastDigest(kind)))
                .toList();
        if (kinds.isEmpty()) {
            return null;
        }
        // Generators react to outcomes, so a change of apply can also change later payloads.
        boolean hasInputChanged = inputOffset >= 0 && (outputOffset < 0 || inputOffset <= outputOffset);
        return hasInputChanged
                ? "log '%s': the generator or the encoding of commands has changed at entry %d"
                        .formatted(name, inputOffset + 1)
                : "log '%s': apply has changed in the batch that starts at entry %d; differing digests: %s"
                        .formatted(name, outputOffset < 0 ? outputBytes.length : outputOffset + 1, kinds);
    }

    @SuppressWarnings("EnumOrdinal")
    private Long getLastDigest(Kind kind) {
        return lastDigests.get(kind.ordinal());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(name)
                .writeBytes(inputBytes)
                .writeBytes(outputBytes)
                .writeList(lastDigests, (digest, output) -> output.writeLong(digest));
    }

    static LogDigest readFrom(ByteReader reader) {
        return new LogDigest(
                reader.readString(), reader.readBytes(), reader.readBytes(), reader.readList(ByteReader::readLong));
    }
}
