package io.rangeview.cli.transfer;

/**
 * Writes text as the formula {@code ="00150"}. CSV has no types, and this is the only field that spreadsheets show as the
 * text itself, without converting it to a number or a date.
 */
final class TextFormulas {
    /** Excel's limit for a string literal in a formula. */
    private static final int MAX_LITERAL_LENGTH = 255;

    private static final String PREFIX = "=\"";
    private static final String QUOTE = "\"";

    private TextFormulas() {}

    /** Falls back to {@link FormulaEscaping} for text that a formula cannot hold. */
    static String encodeText(String text) {
        if (text.isEmpty() || text.length() > MAX_LITERAL_LENGTH || text.chars().anyMatch(Character::isISOControl)) {
            return FormulaEscaping.escapeText(text);
        }
        return PREFIX + text.replace(QUOTE, QUOTE + QUOTE) + QUOTE;
    }

    static String decodeText(String field) {
        return isTextFormula(field)
                ? field.substring(PREFIX.length(), field.length() - QUOTE.length())
                        .replace(QUOTE + QUOTE, QUOTE)
                : FormulaEscaping.unescapeText(field);
    }

    static boolean isTextFormula(String field) {
        return field.length() > PREFIX.length() && field.startsWith(PREFIX) && field.endsWith(QUOTE);
    }
}
