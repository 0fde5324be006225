package io.rangeview.cli.command;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of {@code --view} and {@code --table}. Both parts are case-sensitive, as the schema stores them. */
public record QualifiedName(String keyspace, String name) {
    private static final Pattern QUALIFIED_NAME = Pattern.compile("(\\w+)\\.(\\w+)");

    public static QualifiedName parseName(String text) {
        Matcher matcher = QUALIFIED_NAME.matcher(text);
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
