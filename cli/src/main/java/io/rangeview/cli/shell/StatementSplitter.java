package io.rangeview.cli.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Splits CQL text at the semicolons that end statements. A semicolon in a string, a quoted identifier, a comment or
 * between {@code BEGIN BATCH} and {@code APPLY BATCH} ends none.
 */
final class StatementSplitter {
    private static final Pattern BATCH_START =
            Pattern.compile("BEGIN\\s+(?:(?:UNLOGGED|COUNTER)\\s+)?BATCH\\b", Pattern.CASE_INSENSITIVE);
    private static final Pattern BATCH_END = Pattern.compile("\\bAPPLY\\s+BATCH\\s*\\z", Pattern.CASE_INSENSITIVE);

    /**
     * One statement, without leading comments and its final semicolon.
     *
     * @param lineNumber where the statement starts, from 1
     * @param isTerminated false for a last statement that has no semicolon or ends in an open string or comment
     */
    record Statement(String text, int lineNumber, boolean isTerminated) {}

    private final String script;
    private final List<Statement> statements = new ArrayList<>();

    /** The current statement, with each comment replaced by a space and each quoted token by one quote. */
    private final StringBuilder unquotedText = new StringBuilder();

    private int offset;
    private int lineNumber = 1;
    private int statementOffset;
    private int statementLineNumber;

    private StatementSplitter(String script) {
        this.script = script;
    }

    static List<Statement> splitScript(String script) {
        var splitter = new StatementSplitter(script);
        while (splitter.offset < script.length()) {
            splitter.readToken();
        }
        splitter.endStatement(false);
        return splitter.statements;
    }

    private void readToken() {
        char character = script.charAt(offset);
        if (script.startsWith("--", offset) || script.startsWith("//", offset)) {
            appendSpace();
            while (offset < script.length() && script.charAt(offset) != '\n' && script.charAt(offset) != '\r') {
                offset++;
            }
        } else if (script.startsWith("/*", offset)) {
            readBlockComment();
        } else if (script.startsWith("$$", offset)) {
            readQuotedToken("$$");
        } else if (character == '\'' || character == '"') {
            // A doubled quote reads as two adjacent tokens, which splits the same way.
            readQuotedToken(String.valueOf(character));
        } else if (character == ';' && !isInsideBatch()) {
            endStatement(true);
            advanceTo(offset + 1);
        } else if (Character.isWhitespace(character)) {
            appendSpace();
            advanceTo(offset + 1);
        } else {
            appendCharacter(character);
            advanceTo(offset + 1);
        }
    }

    private void readBlockComment() {
        if (script.indexOf("*/", offset + 2) < 0) {
            appendCharacter('/'); // An open comment is reported as an unterminated statement.
        }
        appendSpace();
        advanceTo(findEndOffset("*/", offset + 2));
    }

    private void readQuotedToken(String delimiter) {
        appendCharacter('\'');
        advanceTo(findEndOffset(delimiter, offset + delimiter.length()));
    }

    /** Returns the offset after the next {@code delimiter}, or the end of the script if there is none. */
    private int findEndOffset(String delimiter, int fromOffset) {
        int delimiterOffset = script.indexOf(delimiter, fromOffset);
        return delimiterOffset < 0 ? script.length() : delimiterOffset + delimiter.length();
    }

    private void advanceTo(int endOffset) {
        for (; offset < endOffset; offset++) {
            if (script.charAt(offset) == '\n'
                    || (script.charAt(offset) == '\r' && !script.startsWith("\r\n", offset))) {
                lineNumber++;
            }
        }
    }

    private void appendCharacter(char character) {
        if (unquotedText.isEmpty()) {
            statementOffset = offset;
            statementLineNumber = lineNumber;
        }
        unquotedText.append(character);
    }

    private void appendSpace() {
        if (!unquotedText.isEmpty()) {
            unquotedText.append(' ');
        }
    }

    private boolean isInsideBatch() {
        return BATCH_START.matcher(unquotedText).lookingAt()
                && !BATCH_END.matcher(unquotedText).find();
    }

    private void endStatement(boolean isTerminated) {
        if (!unquotedText.isEmpty()) {
            String text = script.substring(statementOffset, offset).strip();
            statements.add(new Statement(text, statementLineNumber, isTerminated));
            unquotedText.setLength(0);
        }
    }
}
