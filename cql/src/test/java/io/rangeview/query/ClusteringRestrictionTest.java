package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random restrictions of three clustering columns, in every mix of orders, with filtering a list. */
class ClusteringRestrictionTest {
    private static final int COLUMN_COUNT = 3;
    private static final int[] VALUES = {-1, 0, 255};

    private record Restriction(String text, Predicate<int[]> predicate) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void selectsAndDeletesExactlyTheMatchingRows(int descendingMask) {
        Random random = new Random(descendingMask);
        QueryFixture fixture = new QueryFixture("CREATE TABLE grid (id int, c0 int, c1 int, c2 int, value int,"
                + " PRIMARY KEY (id, c0, c1, c2)) WITH CLUSTERING ORDER BY (" + formatOrder(descendingMask) + ")");
        List<int[]> allRows = createSortedRows(descendingMask);
        for (int iteration = 0; iteration < 120; iteration++) {
            fixture.executeQuery("UPDATE grid SET value = 1 WHERE id IN (1, 2)"
                    + " AND c0 IN (-1, 0, 255) AND c1 IN (-1, 0, 255) AND c2 IN (-1, 0, 255)");
            Restriction restriction = generateRestriction(random);
            String where = " WHERE id = 1" + restriction.text();
            boolean isReversed = random.nextBoolean();
            int limit = random.nextInt(1, 40);
            String select = "SELECT c0, c1, c2 FROM grid" + where + " ORDER BY "
                    + formatOrder(isReversed ? ~descendingMask : descendingMask) + " LIMIT " + limit;

            assertThat(fixture.selectAllPages(select, random.nextInt(1, 8)))
                    .as(select)
                    .isEqualTo(filterRows(isReversed ? allRows.reversed() : allRows, restriction.predicate(), limit));

            fixture.executeQuery("DELETE FROM grid" + where);
            assertThat(fixture.selectRows("SELECT c0, c1, c2 FROM grid WHERE id = 1"))
                    .as(where)
                    .isEqualTo(filterRows(allRows, restriction.predicate().negate(), allRows.size()));
            assertThat(fixture.selectValues("SELECT count(*) FROM grid WHERE id = 2"))
                    .containsExactly((long) allRows.size());
        }
    }

    private static Restriction generateRestriction(Random random) {
        List<Restriction> parts = new ArrayList<>();
        int start = 0;
        while (start < COLUMN_COUNT && random.nextBoolean()) {
            int end = random.nextInt(start, COLUMN_COUNT) + 1;
            parts.add(generateInList(random, start, end));
            start = end;
        }
        for (String operator : List.of(">", "<")) {
            if (start < COLUMN_COUNT && random.nextInt(3) > 0) {
                parts.add(generateBound(random, start, operator));
            }
        }
        return new Restriction(
                parts.stream().map(part -> " AND " + part.text()).collect(Collectors.joining()),
                row -> parts.stream().allMatch(part -> part.predicate().test(row)));
    }

    private static Restriction generateInList(Random random, int start, int end) {
        List<int[]> tuples = IntStream.range(0, random.nextInt(5))
                .mapToObj(_ -> generateTuple(random, end - start))
                .toList();
        String list =
                tuples.stream().map(ClusteringRestrictionTest::formatTuple).collect(Collectors.joining(", "));
        return new Restriction(
                formatColumns(start, end) + " IN (" + list + ")",
                row -> tuples.stream().anyMatch(tuple -> Arrays.equals(row, start, end, tuple, 0, tuple.length)));
    }

    private static Restriction generateBound(Random random, int start, String operator) {
        int end = random.nextInt(start, COLUMN_COUNT) + 1;
        int[] tuple = generateTuple(random, end - start);
        boolean isInclusive = random.nextBoolean();
        return new Restriction(
                formatColumns(start, end) + operator + (isInclusive ? "=" : "") + formatTuple(tuple), row -> {
                    int order = Arrays.compare(row, start, end, tuple, 0, tuple.length);
                    return order == 0 ? isInclusive : (order > 0) == operator.equals(">");
                });
    }

    private static int[] generateTuple(Random random, int length) {
        return IntStream.range(0, length)
                .map(_ -> random.nextInt(8) == 0 ? 1 : VALUES[random.nextInt(VALUES.length)])
                .toArray();
    }

    private static String formatColumns(int start, int end) {
        return formatItems(
                IntStream.range(start, end).mapToObj(index -> "c" + index).toList());
    }

    private static String formatTuple(int[] tuple) {
        return formatItems(Arrays.stream(tuple).mapToObj(Integer::toString).toList());
    }

    private static String formatItems(List<String> items) {
        return items.size() == 1 ? items.getFirst() : "(" + String.join(", ", items) + ")";
    }

    private static String formatOrder(int descendingMask) {
        return IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> "c" + index + (isDescending(descendingMask, index) ? " DESC" : " ASC"))
                .collect(Collectors.joining(", "));
    }

    private static boolean isDescending(int descendingMask, int index) {
        return (descendingMask & (1 << index)) != 0;
    }

    private static List<int[]> createSortedRows(int descendingMask) {
        List<int[]> rows = new ArrayList<>();
        for (int number = 0; number < 27; number++) {
            rows.add(new int[] {VALUES[number / 9], VALUES[number / 3 % 3], VALUES[number % 3]});
        }
        for (int index : new int[] {2, 1, 0}) {
            rows.sort(Comparator.comparingInt(row -> isDescending(descendingMask, index) ? -row[index] : row[index]));
        }
        return rows;
    }

    private static List<List<Integer>> filterRows(List<int[]> rows, Predicate<int[]> predicate, int limit) {
        return rows.stream()
                .filter(predicate)
                .limit(limit)
                .map(row -> Arrays.stream(row).boxed().toList())
                .toList();
    }
}
