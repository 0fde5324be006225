package io.rangeview.query.parse;

import io.rangeview.schema.Names;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The syntax of a type, such as {@code frozen<list<address>>}.
 *
 * @param keyspace null unless the text qualifies the name
 */
public record TypeName(@Nullable String keyspace, String name, List<TypeName> parameters) {
    @Override
    public String toString() {
        if (parameters.isEmpty()) {
            return (keyspace == null ? "" : Names.formatName(keyspace) + ".") + Names.formatName(name);
        }
        return parameters.stream().map(TypeName::toString).collect(Collectors.joining(", ", name + "<", ">"));
    }
}
