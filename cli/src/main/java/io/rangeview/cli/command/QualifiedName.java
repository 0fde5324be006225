package io.rangeview.cli.command;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** The value of {@code --view} and {@code --table}. Both parts are case-sensitive, as the schema stores them. */
public record QualifiedName(String keyspace, String name) {
    private static final Pattern QUALIFIED_NAME = Pattern.compile("(\\w+)\\.(\\w+)");

    private static final Pattern VIEW_OR_INDEX_NAME = Pattern.compile("(\\w+)\\.(\\w+(?:\\.\\w+)?)");

    /** Also accepts {@code KEYSPACE.TABLE.INDEX}, as the status prints it. */
    public static final class ViewConverter implements ITypeConverter<QualifiedName> {
        @Override
        public QualifiedName convert(String text) {
            return parseName(text, VIEW_OR_INDEX_NAME);
        }
    }

    public static QualifiedName parseName(String text) {
        return parseName(text, QUALIFIED_NAME);
    }

    private static QualifiedName parseName(String text, Pattern pattern) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected KEYSPACE.NAME, got '" + text + "'");
        }
        return new QualifiedName(matcher.group(1), matcher.group(2));
    }

    @Override
    public String toString() {
        return keyspace + "." + name;
    }
}
