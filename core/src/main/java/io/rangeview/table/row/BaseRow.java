package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fully merged base row, or the static cells of a partition. Conflicts are settled when a write is applied, so every
 * live cell here is visible until it expires.
 *
 * <p>The record is a {@link CellSection} and then, with each stamp as a {@link StampTable} reference:
 *
 * <pre>
 * stamps of the liveness marker, of the row tombstone, and of each live cell (none for a key cell)
 * cell tombstone count (varint), and for each: column id (varint), stamp
 * up to the end, for each multi-cell column: its index among all cells (varint), {@link ElementStamps} (length and bytes)
 * </pre>
 *
 * @param liveness the stamp of the INSERT that keeps the row live without live regular cells
 * @param deletion the stamp of the row tombstone
 * @param cells by ascending column id; key cells are present if and only if the row is live
 * @param expiry follows from the stamps; null if nothing expires
 */
public record BaseRow(
        boolean isStatic,
        @Nullable Stamp liveness,
        @Nullable Stamp deletion,
        RowImage cells,
        @Nullable RowExpiry expiry) {
    public static final BaseRow ABSENT = new BaseRow(false, null, null, RowImage.copyOf(List.of()), null);

    private static final int ESTIMATED_EXPIRY_BYTES_PER_CELL = 12;

    public static BaseRow create(
            boolean isStatic, @Nullable Stamp liveness, @Nullable Stamp deletion, List<Cell> cells) {
        RowImage image = cells instanceof RowImage given ? given : RowImage.copyOf(cells);
        return new BaseRow(isStatic, liveness, deletion, image, RowExpiry.ofBaseRow(liveness, image));
    }

    public boolean isLive() {
        return cells.hasLiveCell();
    }

    /** Returns the total length of the values, large ones included, and of the stamps of their elements. */
    public long getValueBytes() {
        return cells.getValueBytes();
    }

    /** Returns when the first value, or the row, expires; 0 for never. */
    public long getFirstExpirySeconds() {
        return expiry == null ? 0 : expiry.getFirstExpirySeconds();
    }

    /**
     * Returns the time of the row's entry in the expiry index, or 0 if it has none. That is its first expiry, or for a row
     * that only cell tombstones are left of, as after an expiry, the time to purge it. Scrubs purge deleted rows.
     */
    public long getCleanupSeconds() {
        if (expiry != null || deletion != null || isLive()) {
            return getFirstExpirySeconds();
        }
        long purgeSeconds = 0;
        for (int index = 0; index < cells.size(); index++) {
            purgeSeconds = Math.max(purgeSeconds, cells.getStamp(index).expiresAtSeconds());
        }
        return purgeSeconds;
    }

    /** Returns the ids of the columns, key columns included, whose value differs from that in {@code oldRow}. */
    public BitSet findChangedColumns(BaseRow oldRow) {
        BitSet columnIds = new BitSet();
        RowImage oldCells = oldRow.cells;
        int oldIndex = 0;
        for (int index = 0; index < cells.size(); index++) {
            int columnId = cells.getColumnId(index);
            while (oldIndex < oldCells.size() && oldCells.getColumnId(oldIndex) < columnId) {
                markIfLive(oldCells, oldIndex++, columnIds);
            }
            if (oldIndex == oldCells.size() || oldCells.getColumnId(oldIndex) != columnId) {
                markIfLive(cells, index, columnIds);
            } else if (!cells.hasEqualContent(index, oldCells, oldIndex++)) {
                columnIds.set(columnId);
            }
        }
        while (oldIndex < oldCells.size()) {
            markIfLive(oldCells, oldIndex++, columnIds);
        }
        return columnIds;
    }

    /** Returns the record, or null if the row holds nothing. */
    public byte @Nullable [] encode() {
        return encode(RowScratch.createEmpty());
    }

    public byte @Nullable [] encode(RowScratch scratch) {
        if (deletion == null && cells.isEmpty()) {
            return null;
        }
        ByteWriter stamps = scratch.getBuffer().createWriter();
        writeStamps(scratch.takeStampWriter(), stamps);
        int expiryBytes = expiry == null ? 0 : ESTIMATED_EXPIRY_BYTES_PER_CELL * (cells.size() + 1);
        ByteWriter writer = new ByteWriter(cells.estimateSectionBytes(false) + expiryBytes + stamps.getLength());
        cells.writeSection(isStatic, expiry, null, false, writer);
        return writer.writeRaw(stamps.getArray(), 0, stamps.getLength()).finishArray();
    }

    private void writeStamps(StampWriter stamps, ByteWriter writer) {
        stamps.writeStamp(liveness, writer);
        stamps.writeStamp(deletion, writer);
        cells.writeLiveStamps(stamps, writer);
        writer.writeVarLong(cells.getTombstoneCount());
        for (int index = 0; cells.hasTombstone() && index < cells.size(); index++) {
            if (cells.isTombstone(index)) {
                cells.writeStamp(index, stamps, writer.writeVarLong(cells.getColumnId(index)));
            }
        }
        for (int index = 0; cells.hasElementStamps() && index < cells.size(); index++) {
            byte[] elementStamps = cells.getElementStamps(index);
            if (elementStamps != null) {
                writer.writeVarLong(index).writeBytes(elementStamps);
            }
        }
    }

    public static BaseRow decode(byte @Nullable [] record) {
        return decode(record, null);
    }

    /** With {@code scratch}, the result is valid until {@link RowScratch#releaseTables}. */
    public static BaseRow decode(byte @Nullable [] record, @Nullable RowScratch scratch) {
        if (record == null) {
            return ABSENT;
        }
        ByteReader reader = new ByteReader(record);
        int header = reader.readVarInt();
        RowExpiry expiry = CellSection.readExpiry(header, reader);
        int cellCount = CellSection.checkCellCount(header, reader);
        RowImage cells = new RowImage(
                record, scratch == null ? new int[cellCount * RowImage.FIELD_COUNT] : scratch.takeTable(cellCount));
        cells.readCells(reader, cellCount);
        StampTable stamps = scratch == null ? new StampTable() : scratch.takeStampTable();
        Stamp liveness = findStamp(record, stamps.readNullableOffset(reader));
        Stamp deletion = findStamp(record, stamps.readNullableOffset(reader));
        cells.readStamps(reader, stamps);
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            cells.appendTombstone(reader.readVarInt(), stamps.readOffset(reader));
        }
        if (cells.hasTombstone()) {
            cells.mergeTombstones();
        }
        while (reader.hasRemaining()) {
            readElementStamps(reader, cells);
        }
        return new BaseRow(CellSection.isStatic(header), liveness, deletion, cells, expiry);
    }

    /** Decodes only what a view row depends on: the live cells, without stamps, and their expiry. */
    public static BaseRow decodeLiveCells(byte @Nullable [] record) {
        if (record == null) {
            return ABSENT;
        }
        ByteReader reader = new ByteReader(record);
        int header = reader.readVarInt();
        RowExpiry expiry = CellSection.readExpiry(header, reader);
        int cellCount = CellSection.checkCellCount(header, reader);
        RowImage cells = new RowImage(record, new int[cellCount * RowImage.FIELD_COUNT]);
        cells.readCells(reader, cellCount);
        return new BaseRow(CellSection.isStatic(header), null, null, cells, expiry);
    }

    private static @Nullable Stamp findStamp(byte[] record, int stampOffset) {
        return stampOffset == RowImage.NO_STAMP ? null : Stamp.readAt(record, stampOffset);
    }

    private static void markIfLive(RowImage image, int index, BitSet columnIds) {
        if (!image.isTombstone(index)) {
            columnIds.set(image.getColumnId(index));
        }
    }

    private static void readElementStamps(ByteReader reader, RowImage cells) {
        int index = reader.readVarInt();
        if (index >= cells.size()) {
            throw new DecodingException("cell index " + index + " must be below " + cells.size());
        }
        cells.replaceCell(index, cells.get(index).withElementStamps(reader.readBytes()));
    }
}
