package io.rangeview.cli.transfer;

/**
 * Keeps a spreadsheet from evaluating a CSV field. Text that could start a formula gets a leading apostrophe. So does
 * such text that already follows apostrophes, which makes the escaping reversible. Other text, such as {@code
 * 's-Hertogenbosch}, is never changed.
 */
final class FormulaEscaping {
    /** With the full-width forms, which some locales accept. */
    private static final String FORMULA_PREFIXES = "=+-@\t\r\n\uff1d\uff0b\uff0d\uff20";

    private FormulaEscaping() {}

    static String escapeText(String text) {
        return isFormulaLike(text) ? "'" + text : text;
    }

    static String unescapeText(String text) {
        return text.startsWith("'") && isFormulaLike(text) ? text.substring(1) : text;
    }

    /** Spreadsheets can be set to trim spaces, and some drop NUL characters. */
    private static boolean isFormulaLike(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character != '\'' && character != ' ' && character != 0) {
                return FORMULA_PREFIXES.indexOf(character) >= 0;
            }
        }
        return false;
    }
}
