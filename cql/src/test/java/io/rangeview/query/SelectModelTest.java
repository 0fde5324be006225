package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random combinations of clauses, read in small pages, with a computation over the rows of a plain scan. */
class SelectModelTest {
    private static final List<String> COLUMNS = List.of("p", "c", "d", "v", "s");
    private static final int PARTITION_COUNT = 6;
    private static final int VALUE_COUNT = 4;

    private final Random random = new Random(1);
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE t (p int, c int, d int, v int, s int STATIC, PRIMARY KEY (p, c, d)) WITH CLUSTERING ORDER BY (c DESC)",
            "CREATE TABLE source (p int, c int, d int, v int, s int, PRIMARY KEY (d, c, p))",
            "CREATE MATERIALIZED VIEW tv AS SELECT * FROM source PRIMARY KEY (p, c, d) WITH CLUSTERING ORDER BY (c DESC, d ASC)");

    @ParameterizedTest
    @ValueSource(strings = {"t", "tv"})
    void matchesTheModel(String table) {
        insertRows();
        List<List<Object>> allRows = fixture.selectRows("SELECT p, c, d, v, s FROM " + table);
        int nonEmptyCount = 0;
        for (int iteration = 0; iteration < 1500; iteration++) {
            fixture.database.maxRowsPerRead = random.nextInt(1, 30);
            ModelQuery query = new ModelQuery(table, allRows);

            assertThat(fixture.selectAllPages(query.text, query.pageSize))
                    .as(query.text)
                    .isEqualTo(query.rows);
            nonEmptyCount += query.rows.isEmpty() ? 0 : 1;
        }
        assertThat(nonEmptyCount).isGreaterThan(750);
    }

    /** Partition 0 of {@code t} has only a static value. */
    private void insertRows() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Integer staticValue = partition == 1 ? null : partition % VALUE_COUNT;
            fixture.executeQuery("INSERT INTO t (p, s) VALUES (%d, %d)".formatted(partition, staticValue));
            for (int index = 0; index < partition * 4; index++) {
                Integer value = random.nextInt(5) == 0 ? null : random.nextInt(VALUE_COUNT);
                String values = "(%d, %d, %d, %d, %d)"
                        .formatted(
                                partition,
                                random.nextInt(VALUE_COUNT),
                                random.nextInt(VALUE_COUNT),
                                value,
                                staticValue);
                fixture.executeQuery("INSERT INTO t (p, c, d, v, s) VALUES " + values);
                fixture.executeQuery("INSERT INTO source (p, c, d, v, s) VALUES " + values);
            }
        }
    }

    /** A random statement. Each clause that is added to {@link #text} is applied to {@link #rows}. */
    private final class ModelQuery {
        String text;
        List<List<Object>> rows;
        int pageSize = random.nextInt(1, 8);

        ModelQuery(String table, List<List<Object>> allRows) {
            rows = new ArrayList<>(allRows);
            int groupColumnCount = random.nextBoolean() ? 0 : random.nextInt(1, 4);
            text = "SELECT p, c, d" + (groupColumnCount == 0 ? ", v, s" : ", count(*), sum(v)") + " FROM " + table;
            int partitionCount = restrictPartitions();
            for (int column = 1; column < COLUMNS.size(); column++) {
                restrictColumn(column);
            }
            boolean isReversed = partitionCount > 0 && random.nextBoolean();
            if (isReversed) {
                rows = splitRows(1).stream()
                        .flatMap(partition -> partition.reversed().stream())
                        .toList();
            }
            if (groupColumnCount > 0) {
                groupRows(groupColumnCount);
            }
            text += isReversed ? " ORDER BY c ASC" : "";
            if (random.nextBoolean()) {
                int limit = random.nextInt(1, 5);
                text += " PER PARTITION LIMIT " + limit;
                rows = splitRows(1).stream()
                        .flatMap(partition -> partition.stream().limit(limit))
                        .toList();
            }
            if (isReversed && partitionCount > 1) {
                pageSize = 1000;
                rows = rows.stream()
                        .sorted(Comparator.comparing(
                                row -> (Integer) row.get(1), Comparator.nullsLast(Comparator.naturalOrder())))
                        .toList();
            }
            if (random.nextBoolean()) {
                int limit = random.nextInt(1, 12);
                text += " LIMIT " + limit;
                rows = rows.stream().limit(limit).toList();
            }
            text += " ALLOW FILTERING";
        }

        /** Returns the number of partitions that the statement names, which are read in the order of their keys. */
        private int restrictPartitions() {
            List<Integer> keys = random.ints(random.nextInt(3), 0, PARTITION_COUNT)
                    .distinct()
                    .boxed()
                    .toList();
            if (!keys.isEmpty()) {
                addRestriction(0, "IN " + formatList(keys), keys::contains);
                rows.sort(Comparator.comparing(row -> (Integer) row.getFirst()));
            }
            return keys.size();
        }

        private void restrictColumn(int column) {
            int operand = random.nextInt(VALUE_COUNT);
            List<Integer> operands = List.of(operand, (operand + 2) % VALUE_COUNT);
            switch (random.nextInt(12)) {
                case 0 -> addRestriction(column, "= " + operand, value -> value == operand);
                case 1 -> addRestriction(column, ">= " + operand, value -> value >= operand);
                case 2 -> addRestriction(column, "< " + operand, value -> value < operand);
                case 3, 4 -> addRestriction(column, "IN " + formatList(operands), operands::contains);
                default -> {}
            }
        }

        private void addRestriction(int column, String condition, IntPredicate predicate) {
            text += (text.contains("WHERE") ? " AND " : " WHERE ") + COLUMNS.get(column) + " " + condition;
            rows.removeIf(row -> row.get(column) == null || !predicate.test((Integer) row.get(column)));
        }

        private void groupRows(int columnCount) {
            text += " GROUP BY " + String.join(", ", COLUMNS.subList(0, columnCount));
            List<List<Object>> groupRows = new ArrayList<>();
            for (List<List<Object>> group : splitRows(columnCount)) {
                List<Object> groupRow = new ArrayList<>(group.getFirst().subList(0, 3));
                groupRow.add((long) group.size());
                groupRow.add(group.stream()
                        .mapToInt(row -> row.get(3) == null ? 0 : (Integer) row.get(3))
                        .sum());
                groupRows.add(groupRow);
            }
            rows = groupRows;
        }

        private Collection<List<List<Object>>> splitRows(int columnCount) {
            return rows.stream()
                    .collect(Collectors.groupingBy(
                            row -> row.subList(0, columnCount), LinkedHashMap::new, Collectors.toList()))
                    .values();
        }

        private static String formatList(List<Integer> values) {
            return values.stream().map(String::valueOf).collect(Collectors.joining(", ", "(", ")"));
        }
    }
}
