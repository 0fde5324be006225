package io.rangeview.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.internal.core.metadata.schema.DefaultColumnMetadata;
import com.datastax.oss.driver.internal.core.metadata.schema.DefaultKeyspaceMetadata;
import com.datastax.oss.driver.internal.core.metadata.schema.DefaultTableMetadata;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameCompleterTest {
    private static final CqlIdentifier KEYSPACE = CqlIdentifier.fromCql("freight");

    /** The cursor is at the underscore. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            _                                | SELECT          | WHERE
            USE freight; _                   | INSERT          | freight
            use _                            | freight         | parcels
            SELECT * from _                  | freight.parcels | WHERE
            DESCRIBE _                       | parcels         | WHERE
            SELECT _ FROM freight.parcels    | "Depot"         | parcels
            INSERT INTO parcels (_           | "Depot"         | parcels
            SELECT * FROM other WHERE _      | TOKEN           | "Depot"
            """)
    void offersWhatMayFollowThePreviousWord(String input, String expectedWord, String absentWord) {
        var completer = new NameCompleter(List.of(createKeyspace()), KEYSPACE);
        assertThat(completer.listCandidates(input.replace("_", ""), input.indexOf('_')))
                .contains(expectedWord)
                .doesNotContain(absentWord);
    }

    private static KeyspaceMetadata createKeyspace() {
        var tableName = CqlIdentifier.fromCql("parcels");
        var column = new DefaultColumnMetadata(
                KEYSPACE, tableName, CqlIdentifier.fromInternal("Depot"), DataTypes.TEXT, false);
        var table = new DefaultTableMetadata(
                KEYSPACE,
                tableName,
                null,
                false,
                false,
                List.of(column),
                Map.of(),
                Map.of(column.getName(), column),
                Map.of(),
                Map.of());
        return new DefaultKeyspaceMetadata(
                KEYSPACE, true, false, Map.of(), Map.of(), Map.of(tableName, table), Map.of(), Map.of(), Map.of());
    }
}
