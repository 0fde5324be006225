package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * No client input puts an entry in the log that fails on apply. Random tables and views take random writes with valid,
 * extreme and malformed values, and whatever the query layer accepts goes through the production apply path.
 * {@code -Dfuzz.seed} and {@code -Dfuzz.schemaCount} vary the run.
 */
class ApplyPropertyTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int SCHEMA_COUNT = Integer.getInteger("fuzz.schemaCount", 150);
    private static final int STATEMENTS_PER_SCHEMA = 150;
    private static final List<String> TYPES = List.of(("ascii bigint blob boolean date decimal double float inet int"
                    + " smallint text time timestamp timeuuid tinyint uuid varint")
            .split(" "));
    private static final List<String> WRITES = List.of(
            "INSERT INTO t (a, b, c, d, e, f, g) VALUES (?, ?, ?, ?, ?, ?, ?)",
            "INSERT INTO t (a, b, c, d, e) VALUES (?, ?, ?, ?, ?) USING TIMESTAMP ?",
            "UPDATE t SET e = ?, f = ? WHERE a = ? AND b = ? AND c = ? AND d = ?",
            "UPDATE t USING TIMESTAMP ? SET f = ?, g = ? WHERE a IN (?, ?) AND b = ? AND c IN (?, ?) AND d = ?",
            "DELETE e FROM t WHERE a = ? AND b = ? AND c = ? AND d = ?",
            "DELETE FROM t USING TIMESTAMP ? WHERE a = ? AND b = ? AND c = ? AND d = ?",
            "DELETE FROM t WHERE a = ? AND b = ? AND c > ? AND c <= ?",
            "DELETE FROM t WHERE a = ? AND b = ? AND (c, d) >= (?, ?)",
            "DELETE FROM t WHERE a = ? AND b = ?");
    private static final List<String> PRIMARY_KEYS = List.of(
            "((a, b), c, d)", "(a, b, c, d)", "((a, b, c, d))", "((a, b), c, d)) WITH CLUSTERING ORDER BY (c DESC");
    private static final List<String> VIEW_KEYS = List.of("e, a, b, c, d", "(f, e), d, c, b, a", "(c, f), a, b, d");
    private static final int[] VALUE_LENGTHS = {0, 1, 2, 4, 8, 16, 1_023, 1_024, 8_192, 65_535, 65_536};

    private final Random random = new Random(SEED);

    @Test
    void appliesEveryWriteThatTheQueryLayerAccepts() {
        long appliedCount = 0;
        long viewDeltaCount = 0;
        for (int schemaIndex = 0; schemaIndex < SCHEMA_COUNT; schemaIndex++) {
            QueryFixture fixture = new QueryFixture(generateTable());
            AppliedRange range = new AppliedRange();
            for (int index = 0; index < STATEMENTS_PER_SCHEMA; index++) {
                String text = index % 30 == 10 ? generateView("v" + index) : pickElement(WRITES);
                executeStatement(fixture, text);
                try {
                    range.applySchema(fixture.database.getMetadata().schema());
                    fixture.database.writes.forEach(write -> applyUnlessRefused(range, write));
                } catch (RuntimeException exception) {
                    throw new AssertionError(
                            "-Dfuzz.seed=" + SEED + ", schema " + schemaIndex + ": " + text, exception);
                }
                appliedCount += fixture.database.writes.size();
                fixture.database.writes.clear();
            }
            viewDeltaCount += range.getViewDeltaCount();
        }
        assertThat(appliedCount).isGreaterThan(SCHEMA_COUNT * STATEMENTS_PER_SCHEMA / 5);
        assertThat(viewDeltaCount).isGreaterThan(appliedCount / 5);
    }

    private static void applyUnlessRefused(AppliedRange range, PartitionWrite write) {
        try {
            range.applyWrite(WriteKind.PLAIN, write);
        } catch (RequestException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
    }

    private void executeStatement(QueryFixture fixture, String text) {
        try {
            PreparedStatement statement = fixture.prepareStatement(text);
            fixture.executePrepared(
                    statement,
                    statement.variables().stream().map(this::generateValue).toArray(byte[][]::new));
        } catch (QueryException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
    }

    private String generateTable() {
        List<String> columns = new ArrayList<>();
        Stream.of("a", "b", "c", "d", "e", "f").forEach(name -> columns.add(name + " " + pickElement(TYPES)));
        return "CREATE TABLE t (" + String.join(", ", columns) + ", g duration, PRIMARY KEY "
                + pickElement(PRIMARY_KEYS) + ")";
    }

    /** The query layer refuses most filters, whose literals do not fit the column's type. */
    private String generateView(String name) {
        String key = pickElement(VIEW_KEYS);
        List<String> restrictions = new ArrayList<>();
        for (String column : key.replaceAll("[(),]", "").split(" ", -1)) {
            restrictions.add(column + " IS NOT NULL");
        }
        if (random.nextInt(3) == 0) {
            restrictions.add(
                    pickElement(List.of("e", "f")) + pickElement(List.of(" > 0", " < 1.5", " = ''", " IN (0x, 0x00)")));
        }
        return "CREATE MATERIALIZED VIEW " + name + " AS SELECT * FROM t WHERE " + String.join(" AND ", restrictions)
                + " PRIMARY KEY (" + key + ")";
    }

    /** Valid values come from a small set, so that writes meet the rows of earlier ones. */
    private byte[] generateValue(ColumnSpecification variable) {
        if (random.nextInt(12) == 0) {
            byte[] anyBytes = fillBytes(VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]);
            return pickElement(Arrays.asList(null, QueryOptions.UNSET, anyBytes, anyBytes));
        }
        return switch (variable.type().getCqlName()) {
            case "boolean", "tinyint" -> fillBytes(1);
            case "smallint" -> fillBytes(2);
            case "int", "float", "date", "inet" -> fillBytes(4);
            case "bigint", "timestamp", "double" -> fillBytes(8);
            case "time" -> Values.encodeBigint(random.nextInt(2));
            case "uuid", "timeuuid" -> Values.encodeUuid(new UUID(0x1000, random.nextInt(2)));
            case "decimal" ->
                Values.encodeDecimal(BigDecimal.valueOf(
                        random.nextInt(-1, 2) * 10L, pickElement(List.of(0, Integer.MIN_VALUE, Integer.MAX_VALUE))));
            case "duration" -> new byte[] {2, 2, 2};
            case "text", "ascii" -> new byte[pickElement(List.of(1, 1, 2, 2_000))];
            default -> fillBytes(pickElement(List.of(1, 1, 2_000)));
        };
    }

    /** Returns zeros, ones, or the lowest or highest number of that length. */
    private byte[] fillBytes(int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) (random.nextBoolean() ? 0 : -1));
        if (length > 0 && random.nextInt(4) == 0) {
            bytes[0] ^= (byte) 0x80;
        }
        return bytes;
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
