package io.rangeview.query.parse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.junit.jupiter.api.Test;

/** A decision with unbounded lookahead would recurse past the nesting limit and grow ANTLR's shared cache. */
class LookaheadTest {
    private static final int MAX_LOOKAHEAD = 8;

    /** Each ends where the grammar is, or once was, ambiguous. */
    private static final List<String> PREFIXES = List.of(
            "SELECT",
            "SELECT json",
            "SELECT (a) - NaN",
            "SELECT (a) - NaN + ( [",
            "SELECT [ (a) - NaN , ( [",
            "SELECT {(a) : a",
            "SELECT {a : a",
            "UPDATE t SET a =",
            "SELECT * FROM t WHERE",
            "SELECT * FROM t WHERE a CONTAINS key [ [",
            "GRANT a ON",
            "SELECT (a) (",
            "SELECT (a) (a)",
            "SELECT (a) a",
            "SELECT (a . a)",
            "SELECT {(a) (a . a) : a",
            "SELECT a ( )",
            "SELECT * FROM t WHERE a = (a) group",
            "SELECT (a < a",
            "SELECT a [ (a)",
            "SELECT cast (a AS",
            "SELECT * FROM t LIMIT (a)",
            "BEGIN BATCH UPDATE t SET a = 1 WHERE a =",
            "ALTER TABLE t ADD",
            "DESCRIBE",
            "INSERT INTO t JSON");

    private static final List<String> TOKENS =
            List.of("( ) ( ) a a json . , : - NaN -1 ? [ ] { } * + = key .. < > contains".split(" "));

    @Test
    void decidesEveryAlternativeWithinFewTokens() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 10_000; iteration++) {
            StringBuilder text = new StringBuilder(PREFIXES.get(iteration % PREFIXES.size()));
            random.ints(10, 0, TOKENS.size()).forEach(index -> text.append(' ').append(TOKENS.get(index)));

            assertThat(measureLookahead(text.toString())).as(text.toString()).isLessThanOrEqualTo(MAX_LOOKAHEAD);
        }
    }

    private static long measureLookahead(String text) {
        CommonTokenStream tokens = new CommonTokenStream(new CqlLexer(new StatementCharStream(text)));
        tokens.fill();
        KeywordResolver.resolveKeywords(tokens.getTokens());
        CqlParser parser = new CqlParser(tokens);
        parser.removeErrorListeners();
        parser.setErrorHandler(new BailErrorStrategy());
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        parser.setProfile(true);
        try {
            parser.root();
        } catch (ParseCancellationException exception) {
            // Most texts are invalid. The decisions before the error are still recorded.
        }
        return Arrays.stream(parser.getParseInfo().getDecisionInfo())
                .mapToLong(decision -> decision.SLL_MaxLook)
                .max()
                .orElseThrow();
    }
}
