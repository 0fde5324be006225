package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the statements of docs/modelling.md. A comment after a statement has its expected rows. */
class ModellingGuideTest {
    private static final Path GUIDE = Path.of("..", "docs", "modelling.md");
    private static final Pattern CODE_BLOCK = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL);
    private static final Pattern STATEMENT =
            Pattern.compile("(BEGIN BATCH.*?APPLY BATCH|\\w[^;]*);(?: +-- ([^\n]*))?", Pattern.DOTALL);

    private final QueryFixture fixture = new QueryFixture();

    @Test
    void eachStatementReturnsItsDocumentedRows() throws IOException {
        List<MatchResult> statements = CODE_BLOCK
                .matcher(Files.readString(GUIDE))
                .results()
                .flatMap(block -> STATEMENT.matcher(block.group(1)).results())
                .toList();
        assertThat(statements).anyMatch(statement -> statement.group(2) != null);

        for (MatchResult statement : statements) {
            QueryResult result = fixture.executeQuery(statement.group(1));
            if (result instanceof QueryResult.SetKeyspace selection) {
                fixture.client = fixture.client.withKeyspace(selection.keyspace());
            }
            String rows = result instanceof QueryResult.Rows
                    ? QueryFixture.decodeRows(result).toString()
                    : null;
            assertThat(rows).as(statement.group(1)).isEqualTo(statement.group(2));
        }
    }
}
