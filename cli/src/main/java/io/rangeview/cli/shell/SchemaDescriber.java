package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Answers the shell's {@code DESCRIBE} command from the driver's schema metadata. */
final class SchemaDescriber {
    private static final String IDENTIFIER = "(\\w+|\"(?:[^\"]|\"\")+\")";
    private static final Pattern TARGET = Pattern.compile(
            "(?:(?:KEYSPACE|TABLE|MATERIALIZED\\s+VIEW)\\s+)?(?:" + IDENTIFIER + "\\.)?" + IDENTIFIER,
            Pattern.CASE_INSENSITIVE);

    private SchemaDescriber() {}

    /** Returns the keyspace names for {@code KEYSPACES}, else the CQL that creates a keyspace, table or view. */
    static String describeTarget(CqlSession session, String target) {
        Metadata metadata = session.refreshSchema();
        if (target.equalsIgnoreCase("keyspaces")) {
            return metadata.getKeyspaces().keySet().stream()
                    .map(name -> name.asCql(true))
                    .sorted()
                    .collect(Collectors.joining("\n"));
        }
        Matcher matcher = TARGET.matcher(target);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "DESCRIBE takes KEYSPACES or the name of a keyspace, table or view, got '" + target + "'");
        }
        CqlIdentifier name = CqlIdentifier.fromCql(matcher.group(2));
        Optional<String> description;
        if (matcher.group(1) != null) {
            description = metadata.getKeyspace(matcher.group(1)).flatMap(keyspace -> describeTable(keyspace, name));
        } else {
            description = session.getKeyspace()
                    .flatMap(metadata::getKeyspace)
                    .flatMap(keyspace -> describeTable(keyspace, name))
                    .or(() -> metadata.getKeyspace(name).map(keyspace -> keyspace.describeWithChildren(true)));
        }
        return description.orElseThrow(() -> new IllegalArgumentException(target + " does not exist"));
    }

    private static Optional<String> describeTable(KeyspaceMetadata keyspace, CqlIdentifier name) {
        return keyspace.getTable(name)
                .map(table -> table.describe(true))
                .or(() -> keyspace.getView(name).map(view -> view.describe(true)));
    }
}
