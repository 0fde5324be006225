package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code USING READTIME} and the selectors of a row's own times. */
class CopiedWriteTest {
    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE loans (id int PRIMARY KEY, readtime int, pages list<int>)");

    @Test
    void refusesAReplacementAfterARemovalOrInALoggedBatch() {
        String replacement =
                "UPDATE loans USING TIMESTAMP 5 AND READTIME 9223372036854775806 SET pages = [1] + pages WHERE id = ";
        fixture.executeQuery("UPDATE loans SET pages -= [1] WHERE id = 1");
        fixture.executeQuery(replacement + 2);

        fixture.assertInvalid(replacement + 1, "removal or an index write");
        fixture.assertInvalid("BEGIN BATCH " + replacement + "3; " + replacement + "4; APPLY BATCH", "logged batch");
        assertThat(fixture.selectValues("SELECT id FROM loans")).containsExactly(2);
    }

    @Test
    void refusesAReplacementAfterAPrepend() {
        fixture.executeQuery("UPDATE loans SET pages = [9] + pages WHERE id = 1");

        fixture.assertInvalid(formatCopy(5, Long.MAX_VALUE - 1, List.of(1)), "prepend");
        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(9));
    }

    @Test
    void copiedElementFollowsItsStoredPredecessor() {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 2 SET pages += [2, 2] WHERE id = 1");
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 20 SET pages += [9] WHERE id = 1");
        String copies =
                formatCopy(3, 9, List.of(3, 4)) + formatCopy(2, 9, List.of(2, 2)) + formatCopy(7, 9, List.of(1));

        fixture.executeQuery("BEGIN BATCH " + copies + "APPLY BATCH");
        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(1, 2, 2, 3, 4, 9));

        fixture.executeQuery("BEGIN BATCH " + formatCopy(5, 9, List.of(5)) + copies + "APPLY BATCH");
        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(1, 2, 2, 3, 4, 5, 9));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            0, 0, 7;    0, 7, 0, 1; 0, 0, 7, 1
            2, 1;       1, 2, 3;    2, 1, 3
            0, 5, 0;    0, 1, 5;    0, 1, 5, 0
            0, 5, 7, 0; 0, 5, 1, 7; 0, 5, 1, 7, 0
            0, 5;       0, 5, 0;    0, 5, 0
            5, 0;       0, 5, 0;    0, 5, 0
            """)
    void copiedElementFollowsAllOfItsPredecessors(String storedValues, String copiedValues, String expectedValues) {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 2 SET pages += [" + storedValues + "] WHERE id = 1");

        fixture.executeQuery(formatCopy(
                2, 9, Stream.of(copiedValues.split(", ")).map(Integer::valueOf).toList()));

        assertThat(fixture.selectValues("SELECT pages FROM loans")).hasToString("[[" + expectedValues + "]]");
    }

    @Test
    void copyCompletesEachStoredSubsequenceWithRepeatedElements() {
        List<Integer> values = List.of(0, 1, 0, 2, 1, 1, 0);
        for (int mask = 1; mask < 1 << values.size(); mask++) {
            List<Integer> storedValues = BitSet.valueOf(new long[] {mask}).stream()
                    .mapToObj(values::get)
                    .toList();
            fixture.executeQuery("DELETE FROM loans USING TIMESTAMP " + 2 * mask + " WHERE id = 1");
            fixture.executeQuery("UPDATE loans USING TIMESTAMP " + (2 * mask + 1) + " SET pages += " + storedValues
                    + " WHERE id = 1");

            fixture.executeQuery(formatCopy(2 * mask + 1, 999, values));

            assertThat(fixture.selectValues("SELECT pages FROM loans"))
                    .as("after %s", storedValues)
                    .containsExactly(values);
        }
    }

    @Test
    void copiedElementFollowsAPredecessorThatAnEarlierCopyMatched() {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 2 SET pages += [2] WHERE id = 1");
        fixture.executeQuery(formatCopy(2, 9, List.of(2)));

        fixture.executeQuery(
                "BEGIN BATCH " + formatCopy(3, 9, List.of(3)) + formatCopy(2, 9, List.of(2)) + "APPLY BATCH");

        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(2, 3));
    }

    @Test
    void laterCopyAddsAnotherElementWithTheSameTimestampAndValue() {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += [1] WHERE id = 1");
        fixture.executeQuery(formatCopy(5, 9, List.of(1)));

        fixture.executeQuery(formatCopy(5, 10, List.of(1, 1)));

        assertThat(fixture.selectValues("SELECT pages FROM loans"))
                .as("list after the second copy")
                .containsExactly(List.of(1, 1));
    }

    @Test
    void repeatedCopyRestoresNoneOfManyRemovedElements() {
        List<Integer> pages = IntStream.rangeClosed(0, 10_000).boxed().toList();
        fixture.executeQuery(formatCopy(5, 9, pages));
        fixture.executeQuery("UPDATE loans SET pages -= " + pages + " WHERE id = 1");

        fixture.assertInvalid(formatCopy(5, 9, pages), "could restore removed elements");

        assertThat(fixture.selectValues("SELECT id FROM loans"))
                .as("rows after the repeated copy")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"[]", "[1]", "[1, 1]", "[1, 1, 1]"})
    void countsTheRemovedElementsWithOneTimestampAndValue(String originals) {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += " + originals + " WHERE id = 1");
        for (int size = 3; size > 0; size--) {
            fixture.executeQuery(formatCopy(5, 9, List.of(1, 1, 1)));
            assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(Collections.nCopies(size, 1));
            fixture.executeQuery("DELETE pages[0] FROM loans WHERE id = 1");
        }

        fixture.executeQuery(formatCopy(5, 10, List.of(1, 1, 1, 1)));

        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(1));
    }

    @Test
    void repeatedCopyRestoresNoRemovedOrReplacedListElement() {
        String copy = "UPDATE loans USING TIMESTAMP 5 AND READTIME 9 SET pages = [1, 2, 3] + pages WHERE id = 1";
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += [3] WHERE id = 1");
        fixture.executeQuery(copy);

        fixture.executeQuery("UPDATE loans SET pages[0] = 7 WHERE id = 1");
        fixture.executeQuery("UPDATE loans SET pages -= [3] WHERE id = 1");
        fixture.executeQuery(copy);
        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(7, 2));

        fixture.executeQuery("UPDATE loans SET pages -= [7, 2] WHERE id = 1");
        fixture.executeQuery(copy);
        assertThat(fixture.selectValues("SELECT id FROM loans")).isEmpty();
    }

    @Test
    void selectsTheTimesOfTheMarkerAndOfTheRow() {
        fixture.executeQuery("INSERT INTO loans (id) VALUES (1) USING TIMESTAMP 5 AND TTL 10");
        fixture.executeQuery("UPDATE loans USING TTL 20 SET readtime = 1 WHERE id IN (1, 2)");

        assertThat(fixture.selectRows("SELECT marker_writetime(), marker_ttl(), row_ttl() FROM loans"))
                .containsExactlyInAnyOrder(createRow(5L, 10, 20), createRow(null, null, 20));
    }

    @Test
    void copyAddsOnlyTheListElementsThatAreMissing() {
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += [1] WHERE id = 1");
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 6 SET pages += [2] WHERE id = 1");

        for (int attempt = 0; attempt < 2; attempt++) {
            fixture.executeQuery(
                    "UPDATE loans USING TIMESTAMP 5 AND READTIME 9 SET pages = [2, 1, 1] + pages WHERE id = 1");
            assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(2, 1, 1, 2));
        }
    }

    @Test
    void delayedCopyExtendsNoExpiry() {
        String insert = "INSERT INTO loans (id, readtime) VALUES (1, 1) USING TIMESTAMP 5 AND READTIME 9 AND TTL ";
        fixture.executeQuery(insert + 10);
        fixture.executeQuery(insert + 50);

        assertThat(fixture.selectValues("SELECT row_ttl() FROM loans")).containsExactly(10);
    }

    @Test
    void refusesAReadTimeThatWouldHaveNoEffect() {
        fixture.assertInvalid("INSERT INTO loans (id) VALUES (1) USING READTIME 9", "needs a TIMESTAMP");
        fixture.assertInvalid("INSERT INTO loans (id) VALUES (1) USING TIMESTAMP 5 AND READTIME -1", "negative");
        fixture.assertInvalid("DELETE FROM loans USING TIMESTAMP 5 AND READTIME 9 WHERE id = 1", "no READTIME");
        fixture.assertInvalid("BEGIN BATCH USING READTIME 9 APPLY BATCH", "put it on the statements");
    }

    @Test
    void firstCopyAddsAnElementBesideManyStoredOriginals() {
        List<Integer> pages = IntStream.range(0, 10_000).boxed().toList();
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += " + pages + " WHERE id = 1");
        assertThat(catchThrowable(() -> fixture.executeQuery(formatCopy(5, 9, pages))) == null)
                .as("first request is applied")
                .isTrue();

        fixture.executeQuery(formatCopy(4, 9, List.of(-1)));

        assertThat((List<?>) fixture.selectValues("SELECT pages FROM loans").getFirst())
                .hasSize(10_001);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pages -= [0]", "pages[0] = -1"})
    void refusesACopyAfterARemovalAtTheTombstoneLimitUntilTheListIsDeleted(String removal) {
        List<Integer> pages = IntStream.rangeClosed(0, 10_000).boxed().toList();
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += " + pages + " WHERE id = 1");
        fixture.executeQuery(formatCopy(5, 9, pages));
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 20 SET " + removal + " WHERE id = 1");

        fixture.assertInvalid(formatCopy(5, 9, pages), "could restore removed elements");

        fixture.executeQuery("DELETE pages FROM loans USING TIMESTAMP 30 WHERE id = 1");
        fixture.executeQuery(formatCopy(40, 50, List.of(7)));
        assertThat(fixture.selectValues("SELECT pages FROM loans")).containsExactly(List.of(7));
    }

    @Test
    void refusesACopyAfterARemovalOfAnOriginalThatWasMatchedAtTheTombstoneLimit() {
        List<Integer> oldPages = IntStream.range(0, 10_000).boxed().toList();
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 5 SET pages += " + oldPages + " WHERE id = 1");
        fixture.executeQuery(formatCopy(5, 9, oldPages));
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 20 SET pages += [-1, -2] WHERE id = 1");
        fixture.executeQuery(formatCopy(20, 25, List.of(-1, -2)));
        fixture.executeQuery("DELETE pages FROM loans USING TIMESTAMP 10 WHERE id = 1");
        fixture.executeQuery("UPDATE loans USING TIMESTAMP 30 SET pages -= [-1] WHERE id = 1");

        fixture.assertInvalid(formatCopy(20, 25, List.of(-1, -2)), "could restore removed elements");
    }

    private static String formatCopy(long writeMicros, long readMicros, List<Integer> pages) {
        return "UPDATE loans USING TIMESTAMP " + writeMicros + " AND READTIME " + readMicros + " SET pages = " + pages
                + " + pages WHERE id = 1; ";
    }
}
