package io.rangeview.view.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestDeltas;
import io.rangeview.table.apply.ViewDelta;
import io.rangeview.table.apply.ViewDeltas;
import io.rangeview.table.row.RowMutation;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FrameRowsTest {
    private final Random random = new Random(1);

    /** The reference is the encoding of {@link RowMutation}, which earlier releases send, and by which they count credit. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "50, 0", "9000, 0", "1, 100", "50, 10"})
    void encodedRowsHaveTheBytesCreditAndWritesOfTheirMutations(int rowCount, int largeRowPercent) {
        List<RowMutation> mutations = Stream.generate(() -> createMutation(random.nextInt(100) < largeRowPercent))
                .limit(rowCount)
                .toList();
        ViewDeltas deltas = TestDeltas.encodeDeltas(mutations.stream()
                .map(mutation -> new ViewDelta(1, 2, 3, mutation))
                .toList());
        FrameBuilder builder = new FrameBuilder();
        for (ViewDeltas.Cursor cursor = deltas.openCursor(); cursor.advanceDelta(); ) {
            builder.addDelta(cursor);
        }
        FrameRows sentRows = builder.buildRows();
        List<Long> logIndexes = builder.buildLogIndexes();
        builder.clearRows();
        ViewDeltas.Cursor laterDelta = TestDeltas.encodeDeltas(List.of(new ViewDelta(7, 2, 3, createMutation(false))))
                .openCursor();
        laterDelta.advanceDelta();
        builder.addDelta(laterDelta);
        byte[] expectedBytes =
                new ByteWriter().writeList(mutations, RowMutation::writeToFeed).toByteArray();
        byte[] socketBuffer = expectedBytes.clone();
        ByteReader reader = new ByteReader(socketBuffer);
        FrameRows receivedRows = FrameRows.readRows(reader);
        Arrays.fill(socketBuffer, (byte) -1);
        WriteSet expectedWrites = new WriteSet();
        mutations.forEach(mutation -> mutation.addTo(expectedWrites));

        assertThat(reader.hasRemaining()).isFalse();
        assertThat(logIndexes).isEqualTo(Collections.nCopies(rowCount, 1L));
        assertThat(builder.buildRows().getRowCount()).isEqualTo(1);
        for (FrameRows rows : List.of(sentRows, receivedRows)) {
            ByteWriter writer = new ByteWriter();
            rows.writeRows(writer);
            WriteSet writes = new WriteSet();
            rows.visitRows(row -> row.addTo(writes));
            assertThat(writer.toByteArray()).isEqualTo(expectedBytes);
            assertThat(rows.getRowBytes())
                    .isEqualTo(mutations.stream()
                            .mapToLong(RowMutation::getByteCount)
                            .sum());
            assertThat(describeWrites(writes)).isEqualTo(describeWrites(expectedWrites));
            assertThat(writes.getByteCount()).isEqualTo(expectedWrites.getByteCount());
            WriteSet copiedWrites = new WriteSet();
            copiedWrites.addAll(writes);
            writes.clearOperations();
            assertThat(describeWrites(copiedWrites)).isEqualTo(describeWrites(expectedWrites));
            rows.visitRows(row -> row.addTo(writes));
            assertThat(describeWrites(writes))
                    .as("writes after a write set has released the rows")
                    .isEqualTo(describeWrites(expectedWrites));
        }
    }

    private RowMutation createMutation(boolean isLarge) {
        int largeKind = isLarge ? random.nextInt(3) : -1;
        return new RowMutation(
                createBytes(20 + random.nextInt(200)),
                largeKind == 0 ? createBytes(20_000) : random.nextInt(4) == 0 ? null : createBytes(random.nextInt(400)),
                largeKind == 1 ? List.of(new RowMutation.LargeValue(4, createBytes(6400))) : List.of(),
                largeKind == 2 ? List.of(5) : List.of(),
                random.nextBoolean() ? RowMutation.NO_HASH : random.nextLong() >>> 1);
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static List<String> describeWrites(WriteSet writes) {
        return IntStream.range(0, writes.getOperationCount())
                .mapToObj(index -> writes.getKind(index) + " " + writes.getFamily(index)
                        + Arrays.toString(writes.copyKey(index))
                        + (writes.getKind(index) == WriteSet.Kind.PUT ? Arrays.hashCode(writes.shareValue(index)) : 0))
                .toList();
    }
}
