package io.rangeview.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListMatcherTest {
    @ParameterizedTest
    @CsvSource({
        "aba,aba,true",
        "aba,ab,true",
        "aba,ba,true",
        "abc,xbc,true",
        "aab,abb,true",
        "aba,aab,false",
        "aab,ba,false",
        "abc,cxa,false"
    })
    void comparesTheOrderOfCommonElements(String first, String second, boolean expected) {
        assertThat(ListMatcher.hasSameOrder(createCells(first), createCells(second)))
                .isEqualTo(expected);
        assertThat(ListMatcher.hasSameOrder(createCells(second), createCells(first)))
                .isEqualTo(expected);
    }

    @Test
    void matchesTheLastOfEqualElements() {
        assertThat(ListMatcher.findStoredIndexes(createCells("abac"), createCells("ba")).stream())
                .containsExactly(1, 2);
    }

    private static List<Cell> createCells(String values) {
        return values.chars()
                .mapToObj(value -> new Cell(null, ByteBuffer.wrap(Values.encodeInt(value)), 1, TimeColumns.NO_EXPIRY))
                .toList();
    }
}
