package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A fully merged base row. Conflicts are settled when a write is applied, so every live cell here is visible.
 *
 * <p>The record is a {@link CellSection} and then, with each stamp number counting from 1 and 0 for none:
 *
 * <pre>
 * list of distinct stamps
 * stamp numbers (varints) of the liveness marker, of the row tombstone, and of each live cell (0 for a key cell)
 * cell tombstone count (varint), and for each: column id, stamp number (varints)
 * </pre>
 *
 * @param liveness the stamp of the INSERT that keeps the row live without live regular cells
 * @param deletion the stamp of the row tombstone
 * @param cells by ascending column id; key cells are present if and only if the row is live
 */
public record BaseRow(@Nullable Stamp liveness, @Nullable Stamp deletion, List<Cell> cells) {
    public static final BaseRow ABSENT = new BaseRow(null, null, List.of());

    public boolean isLive() {
        for (Cell cell : cells) {
            if (!cell.isTombstone()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the total length of the values, large ones included. */
    public long getValueBytes() {
        long byteCount = 0;
        for (Cell cell : cells) {
            byteCount += cell.getValueLength();
        }
        return byteCount;
    }

    /** Returns the record, or null if the row holds nothing. */
    public byte @Nullable [] encode() {
        if (deletion == null && cells.isEmpty()) {
            return null;
        }
        List<Stamp> stamps = new ArrayList<>();
        ByteWriter stampNumbers = new ByteWriter(cells.size() * 2 + 16);
        stampNumbers.writeVarLong(assignNumber(liveness, stamps)).writeVarLong(assignNumber(deletion, stamps));
        List<Cell> tombstones = new ArrayList<>(0);
        for (Cell cell : cells) {
            switch (cell.kind()) {
                case KEY -> stampNumbers.writeVarLong(0);
                case INLINE, LARGE -> stampNumbers.writeVarLong(assignNumber(cell.stamp(), stamps));
                case TOMBSTONE -> tombstones.add(cell);
            }
        }
        stampNumbers.writeVarLong(tombstones.size());
        for (Cell tombstone : tombstones) {
            stampNumbers.writeVarLong(tombstone.columnId()).writeVarLong(assignNumber(tombstone.stamp(), stamps));
        }
        ByteWriter writer = new ByteWriter(CellSection.estimateSize(cells) + stamps.size() * 24);
        CellSection.write(cells, writer);
        writer.writeList(stamps, Stamp::writeTo).writeRaw(stampNumbers.getArray(), 0, stampNumbers.getLength());
        return writer.toByteArray();
    }

    public static BaseRow decode(byte @Nullable [] record) {
        if (record == null) {
            return ABSENT;
        }
        ByteReader reader = new ByteReader(record);
        List<Cell> cells = CellSection.read(reader);
        List<Stamp> stamps = reader.readList(Stamp::readFrom);
        Stamp liveness = readStamp(reader, stamps);
        Stamp deletion = readStamp(reader, stamps);
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            Stamp stamp = readStamp(reader, stamps);
            cells.set(
                    index,
                    stamp == null
                            ? Cell.ofKey(cell.columnId(), cell.payload())
                            : new Cell(cell.columnId(), cell.kind(), cell.payload(), stamp));
        }
        int tombstoneCount = reader.readCount();
        for (int index = 0; index < tombstoneCount; index++) {
            int columnId = reader.readVarInt();
            cells.add(Cell.ofTombstone(columnId, Objects.requireNonNullElse(readStamp(reader, stamps), Stamp.NONE)));
        }
        if (tombstoneCount > 0) {
            cells.sort(Comparator.comparingInt(Cell::columnId));
        }
        return new BaseRow(liveness, deletion, cells);
    }

    /** Decodes only what a view row depends on: the live cells, without stamps. */
    public static BaseRow decodeLiveCells(byte @Nullable [] record) {
        return record == null ? ABSENT : new BaseRow(null, null, CellSection.read(new ByteReader(record)));
    }

    private static int assignNumber(@Nullable Stamp stamp, List<Stamp> stamps) {
        if (stamp == null) {
            return 0;
        }
        int index = stamps.lastIndexOf(stamp);
        if (index < 0) {
            stamps.add(stamp);
            return stamps.size();
        }
        return index + 1;
    }

    private static @Nullable Stamp readStamp(ByteReader reader, List<Stamp> stamps) {
        int number = reader.readVarInt();
        if (number > stamps.size()) {
            throw new DecodingException("stamp number " + number + " exceeds the stamp count " + stamps.size());
        }
        return number == 0 ? null : stamps.get(number - 1);
    }
}
