package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of one multi-cell column. Its live elements are stored as one CQL value, so reads and views do not need
 * these, and a write decodes them only if it changes the column.
 *
 * <pre>
 * layout (1 byte), the deletion, count (varint) and stamps of the elements
 * count (varint) of the tombstones, and for each: key (length and bytes), stamp
 * the {@link ListHistory}, unless it is empty
 * </pre>
 *
 * Stamps are {@link StampTable} references.
 *
 * @param deletion the tombstone of the whole column
 * @param valueStamps one for each element of the value; null for a null field
 * @param tombstones of set elements, map keys and fields; those of a list concern only copies, because no other write can name a removed element
 */
public record ElementStamps(
        ElementLayout layout,
        @Nullable Stamp deletion,
        List<@Nullable Stamp> valueStamps,
        List<Tombstone> tombstones,
        ListHistory listHistory)
        implements Encodable {

    /** The deletion of one element. The key of a field is its index as an {@code int}. */
    public record Tombstone(byte[] key, Stamp stamp) {}

    /**
     * Returns the stamp of the column's {@link Cell}, which takes part in no conflict. With live elements it has their
     * highest timestamp and earliest expiry; otherwise it expires with the last tombstone.
     */
    public Stamp createSummary() {
        long maxMicros = Long.MIN_VALUE;
        long firstExpirySeconds = 0;
        boolean hasValue = false;
        for (Stamp stamp : valueStamps) {
            if (stamp != null) {
                hasValue = true;
                maxMicros = Math.max(maxMicros, stamp.micros());
                firstExpirySeconds = RowExpiry.getEarlier(firstExpirySeconds, stamp.expiresAtSeconds());
            }
        }
        if (hasValue) {
            return new Stamp(maxMicros, 0, firstExpirySeconds, false);
        }
        long purgeSeconds = Math.max(listHistory.purgeSeconds(), deletion == null ? 0 : deletion.expiresAtSeconds());
        for (Tombstone tombstone : tombstones) {
            purgeSeconds = Math.max(purgeSeconds, tombstone.stamp().expiresAtSeconds());
        }
        return new Stamp(0, 0, purgeSeconds, false);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        StampWriter stamps = new StampWriter();
        stamps.writeStamp(deletion, writer.writeEnum(layout));
        writer.writeVarLong(valueStamps.size());
        for (Stamp stamp : valueStamps) {
            stamps.writeStamp(stamp, writer);
        }
        writer.writeList(
                tombstones,
                (tombstone, output) -> stamps.writeStamp(tombstone.stamp(), output.writeBytes(tombstone.key())));
        if (!listHistory.isEmpty()) {
            listHistory.writeTo(stamps, writer);
        }
    }

    public Stream<Stamp> streamStamps() {
        return Stream.<Stream<Stamp>>of(
                        Stream.ofNullable(deletion),
                        valueStamps.stream().flatMap(Stream::ofNullable),
                        tombstones.stream().map(Tombstone::stamp),
                        listHistory.insertions().stream().map(ListHistory.Insertion::stamp),
                        listHistory.edits().stream().map(ListEdit::stamp))
                .flatMap(stamps -> stamps);
    }

    /** Returns the size of the {@link #valueStamps} that {@code bytes} encodes. */
    public static int countValues(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        reader.readEnum(ElementLayout.LAYOUTS);
        new StampTable().readNullableStamp(reader);
        return reader.readCount();
    }

    /** Compares the {@link #valueStamps} of two encodings, without collecting them. */
    public static boolean haveEqualValueStamps(byte[] leftBytes, byte[] rightBytes) {
        return Arrays.equals(encodeValueStamps(leftBytes), encodeValueStamps(rightBytes));
    }

    private static byte[] encodeValueStamps(byte[] bytes) {
        ByteWriter writer = new ByteWriter();
        StampWriter stamps = new StampWriter();
        visitValueStamps(bytes, stamp -> stamps.writeStamp(stamp, writer));
        return writer.finishArray();
    }

    /** Passes the {@link #valueStamps} that {@code bytes} encodes to {@code consumer}, without collecting them. */
    static void visitValueStamps(byte[] bytes, Consumer<@Nullable Stamp> consumer) {
        ByteReader reader = new ByteReader(bytes);
        StampTable stamps = new StampTable();
        reader.readEnum(ElementLayout.LAYOUTS);
        stamps.readNullableStamp(reader);
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            consumer.accept(stamps.readNullableStamp(reader));
        }
    }

    static ElementLayout readLayout(byte[] bytes) {
        return new ByteReader(bytes).readEnum(ElementLayout.LAYOUTS);
    }

    public static ElementStamps decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        StampTable stamps = new StampTable();
        ElementLayout layout = reader.readEnum(ElementLayout.LAYOUTS);
        Stamp deletion = stamps.readNullableStamp(reader);
        List<@Nullable Stamp> valueStamps = new ArrayList<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            valueStamps.add(stamps.readNullableStamp(reader));
        }
        List<Tombstone> tombstones =
                reader.readList(input -> new Tombstone(input.readBytes(), stamps.readStamp(input)));
        ListHistory history = reader.hasRemaining() ? ListHistory.readFrom(stamps, reader) : ListHistory.NONE;
        return new ElementStamps(layout, deletion, valueStamps, tombstones, history);
    }
}
