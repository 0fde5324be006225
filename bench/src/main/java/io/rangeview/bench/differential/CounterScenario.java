package io.rangeview.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Random requests on a counter table. No partition is written after a delete in it, because Cassandra leaves that result undefined. */
final class CounterScenario {
    private static final int WRITE_COUNT = 25;
    private static final int WRITABLE_PARTITION_COUNT = 3;

    private final Choices choices;
    private final String tableName;
    private int firstWritableKey;

    CounterScenario(long seed) {
        this.choices = new Choices(seed);
        this.tableName = "counters_" + seed;
    }

    List<Step> generateSteps() {
        List<Step> steps = new ArrayList<>();
        steps.add(Step.ofStatement("CREATE TABLE " + tableName
                + " (k int, c int, s counter STATIC, a counter, b counter, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c "
                + choices.pickText("ASC", "DESC") + ")"));
        for (int index = 0; index < WRITE_COUNT; index++) {
            steps.add(generateWrite());
            steps.add(Step.ofStatement("SELECT " + choices.pickText("*", "*", "JSON *", "sum(a), max(b), count(s)")
                    + " FROM " + tableName + choices.pickText("", "", " WHERE a > 0 ALLOW FILTERING")));
        }
        steps.add(Step.ofStatement("DROP TABLE " + tableName));
        return steps;
    }

    private Step generateWrite() {
        Step.Kind kind = choices.pickElement(
                List.of(Step.Kind.STATEMENT, Step.Kind.STATEMENT, Step.Kind.COUNTER_BATCH, Step.Kind.UNLOGGED_BATCH));
        List<String> statements =
                new ArrayList<>(choices.generateList(0, kind == Step.Kind.STATEMENT ? 0 : 4, this::generateUpdate));
        statements.add(choices.isChosen(15) ? generateDelete() : generateUpdate());
        return new Step(kind, choices.shuffleElements(statements), choices.isChosen(50), 0);
    }

    private String generateUpdate() {
        List<String> columns = choices.generateList(1, 3, () -> choices.pickText("a", "b", "s"));
        String clustering = columns.stream().allMatch("s"::equals) ? "" : " AND " + generateRestriction("c", 0);
        return "UPDATE " + tableName + " SET "
                + columns.stream().map(this::generateIncrement).collect(Collectors.joining(", ")) + " WHERE "
                + generateRestriction("k", firstWritableKey) + clustering;
    }

    private String generateIncrement(String column) {
        long amount = choices.isChosen(5) ? Long.MAX_VALUE : choices.pickNumber(-5, 20);
        return column + " = " + column + choices.pickText(" + ", " + ", " - ") + Step.markValue(Long.toString(amount));
    }

    private String generateRestriction(String column, int minimum) {
        List<String> values = choices.generateList(
                1,
                2,
                () -> Step.markValue(
                        Integer.toString(choices.pickNumber(minimum, minimum + WRITABLE_PARTITION_COUNT - 1))));
        return column + (values.size() == 1 ? " = " + values.getFirst() : " IN (" + String.join(", ", values) + ")");
    }

    private String generateDelete() {
        String partition = " FROM " + tableName + " WHERE k = " + firstWritableKey++;
        return choices.pickText(
                "DELETE" + partition,
                "DELETE s" + partition,
                "DELETE" + partition + " AND c = 1",
                "DELETE" + partition + " AND c > 0",
                "DELETE a" + partition + " AND c = 1");
    }
}
