package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.CopyChunk;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.RowCopy;
import io.rangeview.query.api.RowCopy.ColumnCopy;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.TimeRun;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code MERGE}, which copies the cells of a row with their times in one write. */
class MergeTest {
    private static final String ROW_KEY = " ? WHERE id = 1 AND copy = 1";
    private static final long READ_MICROS = Long.MAX_VALUE;

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE size (width int, height int)",
            "CREATE TABLE loans (id int, copy int, shelf int STATIC, merge int, chunk size, pages list<int>,"
                    + " fees map<int, int>, PRIMARY KEY (id, copy)) WITH default_time_to_live = 900");

    @Test
    void writesEachCellWithItsOwnTimesInOneWrite() {
        merge(new RowCopy(
                READ_MICROS,
                new RowCopy.Marker(3, RowCopy.Marker.DEFAULT_TTL),
                List.of(
                        createValue("merge", ColumnCopy.NO_FIELD, 7, new TimeRun(1, 4, 60)),
                        createValue("chunk", 1, 8, new TimeRun(1, 5, 0)),
                        createList(List.of(3, 1, 2), new TimeRun(2, 9, 0), new TimeRun(1, 6, 70)),
                        new ColumnCopy(
                                "fees",
                                ColumnCopy.NO_FIELD,
                                Values.encodeMap(encodeInts(List.of(2, 20, 1, 10))),
                                encodeRuns(new TimeRun(1, 12, 0), new TimeRun(1, 11, 0))))));

        assertThat(fixture.database.writes).hasSize(1);
        assertThat(fixture.selectRows(
                        "SELECT merge, writetime(merge), ttl(merge), chunk.height, pages, writetime(pages),"
                                + " collection_max(ttl(pages)), fees, writetime(fees), row_ttl() FROM loans"))
                .containsExactly(createRow(
                        7,
                        4L,
                        60,
                        8,
                        List.of(3, 1, 2),
                        List.of(9L, 9L, 6L),
                        70,
                        Map.of(1, 10, 2, 20),
                        List.of(11L, 12L),
                        null));
    }

    @Test
    void insertsEachElementAfterItsStoredPredecessorOnce() {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 2 SET pages += [2] WHERE id = 1 AND copy = 1");
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 90000 SET pages += [-1] WHERE id = 1 AND copy = 1");

        merge(createLongList(20_000));
        merge(createLongList(20_000));

        assertThat(readPages())
                .isEqualTo(IntStream.concat(IntStream.range(0, 20_000), IntStream.of(-1))
                        .boxed()
                        .toList());
    }

    @Test
    void eachElementLosesToATombstoneByItsOwnTimestamp() {
        fixture.executeQuery("DELETE FROM loans USING TIMESTAMP 1 WHERE id = 1");
        fixture.executeQuery("DELETE FROM loans USING TIMESTAMP 2 WHERE id = 1 AND copy = 1");

        merge(createLongList(5));

        assertThat(readPages()).isEqualTo(List.of(3, 4));
    }

    @Test
    void partitionKeyTakesTheStaticCells() {
        RowCopy copy = createCopy(createValue("shelf", ColumnCopy.NO_FIELD, 7, new TimeRun(1, 4, 0)));

        execute("VALUES ? WHERE id = 1", copy.toBytes());

        assertThat(fixture.selectValues("SELECT shelf FROM loans")).containsExactly(7);
        assertRefused(() -> merge(copy), Kind.INVALID, "takes regular columns");
    }

    @Test
    void refusesAMalformedCopy() {
        TimeRun run = new TimeRun(1, 4, 0);
        byte[] valid = createLongList(3).toBytes();

        assertInvalid(createValue("title", ColumnCopy.NO_FIELD, 7, run), "undefined column name title");
        assertInvalid(createValue("id", ColumnCopy.NO_FIELD, 7, run), "takes regular columns");
        assertInvalid(createValue("chunk", 2, 7, run), "field index 2");
        assertInvalid(createValue("merge", 0, 7, run), "field index 0");
        assertInvalid(createValue("pages", ColumnCopy.NO_FIELD, 7, run), "invalid value for pages");
        assertInvalid(createValue("merge", ColumnCopy.NO_FIELD, 7, new TimeRun(1, 4, Integer.MAX_VALUE)), "TTL");
        assertInvalid(createList(List.of(1, 2), run), "expected 2 write times, got 1");
        assertRefused(
                () -> execute("VALUES" + ROW_KEY, Arrays.copyOf(valid, valid.length - 1)), Kind.INVALID, "malformed");
        assertRefused(() -> execute("VALUES ? WHERE id IN (1, 2)", valid), Kind.INVALID, "by =");
        assertThat(fixture.database.writes).isEmpty();
    }

    @Test
    void lastChunkWritesTheRow() {
        byte[] copy = createLongList(5).toBytes();

        sendChunk(1, copy, 0, 10);
        sendChunk(1, copy, 10, 20);
        assertThat(fixture.database.writes).isEmpty();
        sendChunk(1, copy, 20, copy.length);

        assertThat(readPages()).isEqualTo(List.of(0, 1, 2, 3, 4));
    }

    @Test
    void chunkOfAnotherAttemptOrOffsetIsRefused() {
        byte[] copy = createLongList(5).toBytes();
        sendChunk(1, copy, 0, 10);
        sendChunk(2, copy, 0, 10);

        assertRefused(() -> sendChunk(1, copy, 10, copy.length), Kind.OVERLOADED, "from offset 0");
        assertRefused(() -> sendChunk(2, copy, 11, copy.length), Kind.OVERLOADED, "from offset 0");
        sendChunk(2, copy, 10, copy.length);
        assertThat(fixture.database.writes).hasSize(1);
    }

    @Test
    void abandonedCopyBlocksOtherClientsOnlyUntilItsTimeout() {
        byte[] copy = createLongList(5).toBytes();
        execute("CHUNK" + ROW_KEY, new CopyChunk(1, 0, PartitionWrite.MAX_BYTES, new byte[1]).toBytes());
        fixture.client = new ClientState("library", QueryFixture.WRITER_ID + 1, null).withSuperuser("admin");

        assertRefused(() -> sendChunk(1, copy, 0, copy.length), Kind.OVERLOADED, "other rows");
        fixture.monotonicNanos += TimeUnit.SECONDS.toNanos(11);
        for (int count = 0; count < 20; count++) {
            sendChunk(count, copy, 0, copy.length);
        }
        assertRefused(
                () -> execute("CHUNK" + ROW_KEY, new CopyChunk(1, 0, PartitionWrite.MAX_BYTES + 1, copy).toBytes()),
                Kind.INVALID,
                "size of the write");
    }

    @Test
    @ExpectedFailure(message = "[refusal of another client's row]")
    void abandonedCopyOfOneByteBlocksNoOtherClient() {
        byte[] copy = createLongList(5).toBytes();
        execute("CHUNK" + ROW_KEY, new CopyChunk(1, 0, PartitionWrite.MAX_BYTES, new byte[1]).toBytes());
        fixture.client = new ClientState("library", QueryFixture.WRITER_ID + 1, null).withSuperuser("admin");

        assertThatCode(() -> sendChunk(1, copy, 0, copy.length))
                .as("refusal of another client's row")
                .doesNotThrowAnyException();
    }

    private void assertInvalid(ColumnCopy column, String expectedText) {
        assertRefused(() -> merge(createCopy(column)), Kind.INVALID, expectedText);
    }

    private Object readPages() {
        return fixture.selectValues("SELECT pages FROM loans").getFirst();
    }

    private void merge(RowCopy copy) {
        execute("VALUES" + ROW_KEY, copy.toBytes());
    }

    private void sendChunk(long attemptId, byte[] copy, int startOffset, int endOffset) {
        byte[] bytes = Arrays.copyOfRange(copy, startOffset, endOffset);
        execute("CHUNK" + ROW_KEY, new CopyChunk(attemptId, startOffset, copy.length, bytes).toBytes());
    }

    private void execute(String clauses, byte[] operand) {
        fixture.executeQuery("MERGE INTO loans " + clauses, QueryFixture.bindValues(operand));
    }

    /** Each element is its own write time. */
    private static RowCopy createLongList(int elementCount) {
        return createCopy(createList(
                IntStream.range(0, elementCount).boxed().toList(),
                IntStream.range(0, elementCount)
                        .mapToObj(index -> new TimeRun(1, index, 0))
                        .toArray(TimeRun[]::new)));
    }

    private static RowCopy createCopy(ColumnCopy column) {
        return new RowCopy(READ_MICROS, null, List.of(column));
    }

    private static ColumnCopy createValue(String name, int fieldIndex, int value, TimeRun run) {
        return new ColumnCopy(name, fieldIndex, Values.encodeInt(value), run.toBytes());
    }

    private static ColumnCopy createList(List<Integer> pages, TimeRun... runs) {
        return new ColumnCopy("pages", ColumnCopy.NO_FIELD, Values.encodeElements(encodeInts(pages)), encodeRuns(runs));
    }

    private static List<byte[]> encodeInts(List<Integer> values) {
        return values.stream().map(Values::encodeInt).toList();
    }

    private static byte[] encodeRuns(TimeRun... runs) {
        ByteWriter writer = new ByteWriter();
        Arrays.stream(runs).forEach(run -> run.writeTo(writer));
        return writer.toByteArray();
    }
}
