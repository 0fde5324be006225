package io.rangeview.query.parse;

import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;

/**
 * Decides whether an unreserved word is a keyword or a name where the grammar could not with bounded lookahead, as in
 * {@code SELECT json (a)}. It gives each such keyword a token type of its own.
 */
final class KeywordResolver {
    private KeywordResolver() {}

    /** {@code tokens} ends with the EOF token. */
    static void resolveKeywords(List<Token> tokens) {
        for (int index = 0; index < tokens.size() - 1; index++) {
            if (tokens.get(index).getType() == CqlLexer.SELECT) {
                boolean isJson = resolveModifier(tokens, index + 1, CqlLexer.JSON, CqlParser.JSON_MODIFIER);
                resolveModifier(tokens, index + (isJson ? 2 : 1), CqlLexer.DISTINCT, CqlParser.DISTINCT_MODIFIER);
            }
            if (tokens.get(index).getType() == CqlLexer.CONTAINS
                    && tokens.get(index + 1).getType() == CqlLexer.KEY) {
                ((WritableToken) tokens.get(index)).setType(CqlParser.CONTAINS_KEY);
            }
        }
    }

    private static boolean resolveModifier(List<Token> tokens, int index, int wordType, int modifierType) {
        if (tokens.get(index).getType() != wordType) {
            return false;
        }
        boolean isModifier = switch (tokens.get(index + 1).getText().toLowerCase(Locale.ROOT)) {
            case "from", "as", ",", ".", "+", "/", "%" -> false;
            case "*" -> tokens.get(index + 2).getType() == CqlLexer.FROM;
            default -> true;
        };
        if (isModifier) {
            ((WritableToken) tokens.get(index)).setType(modifierType);
        }
        return isModifier;
    }
}
