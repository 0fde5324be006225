package io.rangeview.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Two random tables and a sequence of requests on them. The same seed and calls give the same requests.
 *
 * <p>A correct server's answers do not depend on time. Explicit timestamps are far in the past. No two requests have the
 * same long TTL, which would make a tie depend on the clock, and a short TTL has expired before the next request.
 */
public final class Scenario {
    /** Explicit timestamps are at most this. */
    static final int MAX_TIMESTAMP_MICROS = 30;

    /** Long TTLs are multiples of this, which is longer than a scenario runs. */
    static final int TTL_UNIT_SECONDS = 10_000;

    private static final int SHORT_TTL_SECONDS = 1;
    private static final Pattern ELEMENT_REFERENCE = Pattern.compile("\\w\\[");

    private final Choices choices;
    private final List<RandomTable> tables;
    private final int timestampPercent;
    private int remainingExpiryCount;
    private int onePartitionPercent = 95;
    private int stepCount;
    private int viewCount;

    /** At most {@code maxExpiryCount} steps write values that expire during the scenario. */
    public Scenario(long seed, int maxExpiryCount) {
        this.choices = new Choices(seed);
        this.tables = List.of(new RandomTable("first_" + seed, choices), new RandomTable("second_" + seed, choices));
        this.timestampPercent = choices.pickElement(List.of(0, 0, 50, 100));
        this.remainingExpiryCount = maxExpiryCount;
    }

    /** Returns a scenario without conditional batches of several partitions, which Cassandra refuses. */
    static Scenario createPortable(long seed, int maxExpiryCount) {
        Scenario scenario = new Scenario(seed, maxExpiryCount);
        scenario.onePartitionPercent = 100;
        return scenario;
    }

    /** Returns the statements that create the user types, which all scenarios in a keyspace share. */
    public static List<String> listTypeDefinitions() {
        return ValueTypes.listTypeDefinitions();
    }

    public List<String> generateTableDefinitions() {
        int defaultTtlSeconds = timestampPercent == 0 && choices.isChosen(30) ? TTL_UNIT_SECONDS : 0;
        return tables.stream()
                .map(table -> table.generateDefinition(choices, defaultTtlSeconds))
                .toList();
    }

    public RandomView generateView() {
        RandomTable table = pickTable();
        return RandomView.generateView(table.getName() + "_view" + viewCount++, table, choices);
    }

    public RandomTotals generateTotals() {
        RandomTable table = pickTable();
        return RandomTotals.generateTotals(table.getName() + "_totals" + viewCount++, table, choices);
    }

    /** Call this before the first write, so that no index is on a column that the scenario drops. */
    IndexGenerator createIndexGenerator() {
        return new IndexGenerator(tables.getFirst(), choices);
    }

    List<String> listContentQueries() {
        return tables.stream().map(RandomTable::formatContentQuery).toList();
    }

    public List<String> listDropStatements() {
        return tables.stream()
                .map(table -> "DROP TABLE IF EXISTS " + table.getName())
                .toList();
    }

    Step generateRead(boolean selectsAllCells) {
        return new Step(
                Step.Kind.STATEMENT,
                List.of(new SelectGenerator(pickTable(), choices, selectsAllCells).generateSelect()),
                choices.isChosen(30),
                0);
    }

    public Step generateWrite() {
        stepCount++;
        if (choices.isChosen(1)) {
            return Step.ofStatement(pickTable().generateAlteration(choices));
        }
        boolean isExpiring = remainingExpiryCount > 0 && stepCount > 50 && choices.isChosen(5);
        remainingExpiryCount -= isExpiring ? 1 : 0;
        boolean isConditional = timestampPercent < 100 && choices.isChosen(25);
        boolean isBatch = isExpiring || choices.isChosen(20);
        boolean hasBatchTimestamp = isBatch && !isConditional && choices.isChosen(timestampPercent / 2);
        List<String> statements = generateStatements(
                isBatch ? choices.pickNumber(2, 5) : 1,
                isConditional,
                !isConditional && !hasBatchTimestamp,
                isExpiring);

        Step.Kind kind = isBatch
                ? choices.pickElement(List.of(Step.Kind.LOGGED_BATCH, Step.Kind.UNLOGGED_BATCH))
                : Step.Kind.STATEMENT;
        // Rangeview refuses a list index in a logged batch of several partitions.
        if (kind == Step.Kind.LOGGED_BATCH && statements.stream().anyMatch(ELEMENT_REFERENCE.asPredicate())) {
            kind = Step.Kind.UNLOGGED_BATCH;
        }
        if (isBatch && (hasBatchTimestamp || choices.isChosen(50))) {
            String using =
                    hasBatchTimestamp ? "USING TIMESTAMP " + choices.pickNumber(1, MAX_TIMESTAMP_MICROS) + " " : "";
            String prefix = kind == Step.Kind.LOGGED_BATCH ? "BEGIN BATCH " : "BEGIN UNLOGGED BATCH ";
            statements = List.of(prefix + using + String.join("; ", statements) + " APPLY BATCH");
            kind = Step.Kind.STATEMENT;
        }
        return new Step(kind, statements, choices.isChosen(40), isExpiring ? SHORT_TTL_SECONDS : 0);
    }

    private List<String> generateStatements(
            int statementCount, boolean isConditional, boolean allowsTimestamps, boolean isExpiring) {
        RandomTable sharedTable = pickTable();
        boolean isOnePartition = statementCount > 1 && choices.isChosen(isConditional ? onePartitionPercent : 50);
        List<ValueType.Value> partitionKey = sharedTable.listColumns(RandomColumn.Role.PARTITION_KEY).stream()
                .filter(_ -> isOnePartition)
                .map(column -> column.generateValue(choices))
                .toList();
        List<String> statements = new ArrayList<>();
        while (statements.size() < statementCount) {
            WriteGenerator.Options options = new WriteGenerator.Options(
                    partitionKey,
                    isConditional && (statements.isEmpty() || choices.isChosen(25)),
                    isConditional,
                    statementCount == 1,
                    allowsTimestamps && choices.isChosen(timestampPercent) ? generateTimestampMicros() : 0,
                    isExpiring ? SHORT_TTL_SECONDS : generateTtlSeconds());
            WriteGenerator generator = new WriteGenerator(isOnePartition ? sharedTable : pickTable(), choices, options);
            // A conditional batch that names no row may show another row than in Cassandra.
            statements.add(
                    isConditional && statements.size() == 1 ? generator.generateInsert() : generator.generateWrite());
        }
        return statements;
    }

    /** Timestamps rise slowly, so that writes often tie with and often lose to the stored cells. */
    private int generateTimestampMicros() {
        return Math.min(stepCount / 8 + choices.pickNumber(1, 4), MAX_TIMESTAMP_MICROS);
    }

    private int generateTtlSeconds() {
        if (choices.isChosen(80)) {
            return -1;
        }
        return choices.isChosen(20) ? 0 : (1 + stepCount * 37 % 1009) * TTL_UNIT_SECONDS;
    }

    private RandomTable pickTable() {
        return choices.isChosen(80) ? tables.getFirst() : tables.getLast();
    }
}
