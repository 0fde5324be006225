package io.rangeview.table.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.request.ReadRequest;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The record ends after its expiry, so that decoding its cells fails. */
final class ExpiredRowReadTest {
    private static final int ONE_EXPIRING_CELL_HEADER = 5;
    private static final long EXPIRY_SECONDS = 1000;

    private final Store store = new TestRange().baseStore;
    private final ReadRequest request = new ReadRequest(
            TestRange.TABLE_ID,
            0,
            TestRange.KEYSPACE.getRowKeys(TestRange.TABLE_ID),
            false,
            List.of(new ReadRequest.Selector(1, false)),
            100,
            false);

    @BeforeEach
    void writeRecord() {
        byte[] expiry =
                new ByteWriter().writeVarLong(EXPIRY_SECONDS).writeVarLong(0).toByteArray();
        WriteSet writes = new WriteSet();
        writes.put(
                Family.ROWS,
                TestRange.getRowKey(1),
                new ByteWriter()
                        .writeVarLong(ONE_EXPIRING_CELL_HEADER)
                        .writeVarLong(EXPIRY_SECONDS)
                        .writeBytes(expiry)
                        .toByteArray());
        store.write(writes);
    }

    @Test
    void skipsAnExpiredRowWithoutDecodingIt() {
        assertThat(RowReader.readRows(store, request.withNowSeconds(EXPIRY_SECONDS), List.of())
                        .rowCount())
                .isZero();
    }

    @Test
    void decodesARowWhoseExpiryIsUncertainOrUnproven() {
        for (ReadRequest doubtfulRequest : List.of(
                request.withNowSeconds(EXPIRY_SECONDS - 1).withUncertainty(1),
                request.withNowSeconds(EXPIRY_SECONDS).withProvenSeconds(EXPIRY_SECONDS - 1))) {
            assertThatThrownBy(() -> RowReader.readRows(store, doubtfulRequest, List.of()))
                    .isInstanceOf(DecodingException.class);
        }
    }
}
