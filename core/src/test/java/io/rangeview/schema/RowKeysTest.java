package io.rangeview.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowKeysTest {
    private static final Table TABLE = new Table(
            7,
            "library",
            "loans",
            List.of(new Column(0, "branch", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
            List.of(
                    new Column(1, "title", ScalarType.TEXT, ColumnKind.CLUSTERING, true),
                    new Column(2, "copy", ScalarType.INT, ColumnKind.CLUSTERING, false)),
            List.of(),
            Map.of(),
            null);

    @Test
    void keepsTheDiskFormat() {
        assertThat(HexFormat.of().formatHex(encodeKey(1, "a", 2)))
                .isEqualTo("00000007" + "478499982ae4e0cf" + "0400000001" + "01" + "9effff" + "80000002");
    }

    @Test
    void ordersHeaderThenRowsByClusteringOrder() {
        byte[] prefix = RowKeys.encodePartitionPrefix(TABLE, List.of(Values.encodeInt(1)));
        List<byte[]> keys = List.of(
                RowKeys.getPartitionHeaderKey(prefix),
                encodeKey(1, "b", 0),
                encodeKey(1, "a\0", 0),
                encodeKey(1, "a", -1),
                encodeKey(1, "a", 1),
                encodeKey(1, "", 0));

        assertThat(keys).isSortedAccordingTo(Arrays::compareUnsigned);
        assertThat(keys).filteredOn(RowKeys::isPartitionHeaderKey).containsExactly(keys.getFirst());
        assertThat(keys).allMatch(key -> Arrays.equals(RowKeys.getPartitionPrefix(key), prefix));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 64, 1024})
    void dividesAllTokensIntoAdjacentRanges(int rangeCount) {
        RangeLayout layout = new RangeLayout(rangeCount);
        long nextToken = Long.MIN_VALUE;
        for (int range = 0; range < rangeCount; range++) {
            assertThat(layout.getFirstToken(range)).isEqualTo(nextToken);
            assertThat(layout.getRange(layout.getFirstToken(range))).isEqualTo(range);
            assertThat(layout.getRange(layout.getLastToken(range))).isEqualTo(range);
            nextToken = layout.getLastToken(range) + 1;
        }
        assertThat(layout.getLastToken(rangeCount - 1)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void placesEachRowInTheKeyRangeOfItsTokenOnly() {
        RangeLayout layout = new RangeLayout(8);
        for (int branch = 0; branch < 200; branch++) {
            byte[] key = encodeKey(branch, "a", 0);
            int expectedRange = layout.getRange(Tokens.computeToken(Values.encodeInt(branch)));
            for (int range = 0; range < layout.rangeCount(); range++) {
                assertThat(RowKeys.getKeyRange(7, layout, range).contains(key)).isEqualTo(range == expectedRange);
                assertThat(RowKeys.getKeyRange(6, layout, range).contains(key)).isFalse();
            }
        }
    }

    @Test
    void endsPrefixRangeAfterTrailingMaximumBytes() {
        assertThat(KeyRange.ofPrefix(new byte[] {1, -1, -1}).end()).containsExactly(2);
    }

    private static byte[] encodeKey(int branch, String title, int copy) {
        return RowKeys.encodeRowKey(
                TABLE, List.of(Values.encodeInt(branch)), List.of(Values.encodeText(title), Values.encodeInt(copy)));
    }
}
