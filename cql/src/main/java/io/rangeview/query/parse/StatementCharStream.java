package io.rangeview.query.parse;

import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Feeds a string to the lexer without copying it. The lexer caches transitions only for ASCII and simulates its
 * automaton for any other character, so those are reported as U+007F, which is equally valid only inside quotes and
 * comments. Token texts come from the original string.
 */
final class StatementCharStream implements CharStream {
    private static final int MAX_ASCII = 0x7F;

    /** Stands for the micro sign, the only other character that is valid outside quotes, in a duration. */
    private static final int MICRO_SIGN_SUBSTITUTE = 0x1F;

    private final String text;
    private int position;

    StatementCharStream(String text) {
        this.text = text;
    }

    @Override
    public int LA(int offset) {
        int index = offset > 0 ? position + offset - 1 : position + offset;
        if (index < 0 || index >= text.length()) {
            return EOF;
        }
        char character = text.charAt(index);
        return character == 'µ' ? MICRO_SIGN_SUBSTITUTE : Math.min(character, MAX_ASCII);
    }

    @Override
    public String getText(Interval interval) {
        return text.substring(Math.min(interval.a, text.length()), Math.min(interval.b + 1, text.length()));
    }

    @Override
    public void consume() {
        position++;
    }

    @Override
    public int mark() {
        return -1;
    }

    @Override
    public void release(int marker) {}

    @Override
    public int index() {
        return position;
    }

    @Override
    public void seek(int index) {
        position = index;
    }

    @Override
    public int size() {
        return text.length();
    }

    @Override
    public String getSourceName() {
        return UNKNOWN_SOURCE_NAME;
    }
}
