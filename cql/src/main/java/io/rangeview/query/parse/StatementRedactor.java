package io.rangeview.query.parse;

import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/**
 * Prepares a statement's text for the log. Comments are removed, and {@code ?} replaces each literal of a read or write
 * and each password. A schema statement keeps its literals, which every role can read with {@code DESCRIBE}.
 */
public final class StatementRedactor {
    private static final Set<Integer> LITERAL_TYPES = Set.of(
            CqlLexer.STRING,
            CqlLexer.INTEGER,
            CqlLexer.INTEGER_AND_DOTS,
            CqlLexer.FLOAT,
            CqlLexer.HEX,
            CqlLexer.UUID,
            CqlLexer.DURATION,
            CqlLexer.BOOLEAN,
            CqlLexer.NAN,
            CqlLexer.INFINITY);
    private static final Set<Integer> TYPES_BEFORE_ROLE_NAME =
            Set.of(CqlLexer.ROLE, CqlLexer.USER, CqlLexer.EXISTS, CqlLexer.TO, CqlLexer.FROM);

    /** The lexer returns a duration such as {@code P1DT2H} as an identifier. */
    private static final Pattern ISO_DURATION = Pattern.compile("(?i)pt?\\d[\\dymwdths]*[ymwdhs]");

    private StatementRedactor() {}

    /** {@code statement} is the result of parsing {@code text}. In invalid text, any token might be a password. */
    public static String redactText(String text, Statement statement) {
        CqlLexer lexer = new CqlLexer(new StatementCharStream(text));
        StringBuilder output = new StringBuilder();
        int previousType = Token.INVALID_TYPE;
        int previousEndIndex = 0;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (!output.isEmpty() && token.getStartIndex() > previousEndIndex) {
                output.append(' ');
            }
            output.append(isConfidential(token, previousType, statement) ? "?" : token.getText());
            previousType = token.getType();
            previousEndIndex = token.getStopIndex() + 1;
        }
        return output.toString();
    }

    private static boolean isConfidential(Token token, int previousType, Statement statement) {
        return switch (statement) {
            case SchemaStatement _ -> false;
            case RoleStatement _ ->
                token.getType() == CqlLexer.STRING && !TYPES_BEFORE_ROLE_NAME.contains(previousType);
            default ->
                LITERAL_TYPES.contains(token.getType())
                        || ISO_DURATION.matcher(token.getText()).matches();
        };
    }
}
