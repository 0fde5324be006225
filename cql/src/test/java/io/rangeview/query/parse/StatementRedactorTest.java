package io.rangeview.query.parse;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementRedactorTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'it''s'",
                "$$a\nb$$",
                "-7",
                "1.5e3",
                "0xcafe",
                "true",
                "NaN",
                "1h30m",
                "P1DT2H",
                "123e4567-e89b-12d3-a456-426614174000"
            })
    void hidesEachKindOfLiteralAndComments(String literal) {
        assertThat(formatForLog("UPDATE k.t /* card 1 */ SET v = " + literal + "\n WHERE id = :id -- card 2"))
                .isEqualTo("UPDATE k.t SET v = ? WHERE id = :id");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE ROLE 'a b' WITH PASSWORD = 'secret' AND LOGIN = true | CREATE ROLE 'a b' WITH PASSWORD = ? AND LOGIN = true
            ALTER ROLE app WITH PASSWORD = $$secret$$                   | ALTER ROLE app WITH PASSWORD = ?
            GRANT MONITOR ON ALL KEYSPACES TO 'app'                     | GRANT MONITOR ON ALL KEYSPACES TO 'app'
            ALTER TABLE k.t WITH default_time_to_live = 60              | ALTER TABLE k.t WITH default_time_to_live = 60
            TRUNCATE items                                              | USE shop; TRUNCATE items
            """)
    void keepsWhatAChangeDoesButNoPassword(String text, String expectedText) {
        assertThat(formatForLog(text)).isEqualTo(expectedText);
    }

    private static String formatForLog(String text) {
        return StatementParser.parseStatement(text, "shop").formatForLog();
    }
}
