package io.rangeview.schema;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** A namespace of tables. {@code replication} and {@code hasDurableWrites} are recorded for clients and have no effect. */
public record Keyspace(String name, Map<String, String> replication, boolean hasDurableWrites) {
    public Keyspace {
        replication = Collections.unmodifiableMap(new TreeMap<>(replication));
    }
}
