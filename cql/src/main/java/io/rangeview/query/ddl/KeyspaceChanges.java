package io.rangeview.query.ddl;

import static io.rangeview.cluster.EffectiveReplication.CLASS_KEY;
import static io.rangeview.cluster.EffectiveReplication.FACTOR_KEY;
import static io.rangeview.cluster.EffectiveReplication.STRATEGY_PACKAGE;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.EffectiveReplication;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Property;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** {@code CREATE KEYSPACE}, {@code ALTER KEYSPACE} and {@code DROP KEYSPACE}. */
public final class KeyspaceChanges {

    private static final String REPLICATION = "replication";
    private static final String DURABLE_WRITES = "durable_writes";

    private KeyspaceChanges() {}

    static Schema createKeyspace(Schema schema, SchemaStatement.CreateKeyspace statement) {
        SchemaNames.checkSyntax(statement.keyspace(), QueryLimits.MAX_KEYSPACE_NAME_LENGTH);
        Keyspace keyspace = applyOptions(new Keyspace(statement.keyspace(), Map.of(), true), statement.properties());
        if (schema.findKeyspace(keyspace.name()) != null) {
            if (statement.isConditional()) {
                return schema;
            }
            throw new QueryException.AlreadyExists(keyspace.name(), "");
        }
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.add(keyspace);
        return schema.withKeyspaces(keyspaces);
    }

    static Schema alterKeyspace(Schema schema, SchemaStatement.AlterKeyspace statement) {
        if (statement.isConditional() && schema.findKeyspace(statement.keyspace()) == null) {
            return schema;
        }
        Keyspace keyspace = SchemaLookup.getKeyspace(schema, statement.keyspace());
        return replaceKeyspace(schema, applyOptions(keyspace, statement.properties()));
    }

    static Schema replaceKeyspace(Schema schema, Keyspace newKeyspace) {
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.replaceAll(keyspace -> keyspace.name().equals(newKeyspace.name()) ? newKeyspace : keyspace);
        return keyspaces.equals(schema.keyspaces()) ? schema : schema.withKeyspaces(keyspaces);
    }

    static Schema dropKeyspace(Schema schema, SchemaStatement.DropKeyspace statement) {
        String name = statement.keyspace();
        if (statement.isConditional() && schema.findKeyspace(name) == null) {
            return schema;
        }
        SchemaLookup.checkKeyspaceExists(schema, name);
        return schema.withContent(
                schema.keyspaces().stream()
                        .filter(keyspace -> !keyspace.name().equals(name))
                        .toList(),
                schema.tables().stream()
                        .filter(table -> !table.keyspace().equals(name))
                        .toList());
    }

    static List<String> getWarnings(List<Property> properties, ClusterMetadata metadata) {
        List<String> warnings = new ArrayList<>(getReplicationWarnings(properties, metadata));
        if (properties.stream()
                .anyMatch(property -> property.name().equals(DURABLE_WRITES) && !PropertyValues.getBoolean(property))) {
            warnings.add("durable_writes = false has no effect: every write is synced to a majority");
        }
        return warnings;
    }

    /** Warns if the replication options ask for a site that the cluster lacks, or for other numbers of copies than it keeps. */
    private static List<String> getReplicationWarnings(List<Property> properties, ClusterMetadata metadata) {
        List<String> sites = metadata.listSites();
        Map<String, Integer> factors = new TreeMap<>();
        for (Property property : properties) {
            if (property.name().equals(REPLICATION)) {
                // NetworkTopologyStrategy applies replication_factor to each site.
                int multiplier = property.entries().getOrDefault(CLASS_KEY, "").endsWith("NetworkTopologyStrategy")
                        ? sites.size()
                        : 1;
                property.entries().forEach((key, value) -> {
                    if (isReplicationFactor(value)) {
                        factors.put(key, Integer.parseInt(value) * (key.equals(FACTOR_KEY) ? multiplier : 1));
                    }
                });
            }
        }
        if (factors.isEmpty()) {
            return List.of();
        }
        factors.values().removeIf(factor -> factor == 0);
        List<String> warnings = new ArrayList<>();
        List<String> requestedSites =
                factors.keySet().stream().filter(key -> !key.equals(FACTOR_KEY)).toList();
        if (!requestedSites.isEmpty() && !requestedSites.equals(sites)) {
            warnings.add("the sites in the replication option have no effect: the cluster keeps all data in "
                    + String.join(", ", sites));
        }
        long requestedCount =
                factors.values().stream().mapToLong(Integer::longValue).sum();
        int actualCount = EffectiveReplication.of(metadata).copyCount();
        if (requestedCount != actualCount) {
            warnings.add("the replication factor " + requestedCount + " has no effect: the cluster keeps min("
                    + metadata.replicaLayout().replicaCount() + ", nodes) copies of all data, currently "
                    + actualCount);
        }
        return warnings;
    }

    /** Returns the replication that is in effect as a CQL map. */
    public static String formatReplication(ClusterMetadata metadata) {
        Map<String, String> options = EffectiveReplication.of(metadata).toOptions(Integer.MAX_VALUE);
        options.computeIfPresent(CLASS_KEY, (_, name) -> name.substring(STRATEGY_PACKAGE.length()));
        return OptionText.formatMap(options);
    }

    private static Keyspace applyOptions(Keyspace keyspace, List<Property> properties) {
        Map<String, String> replication = new TreeMap<>(keyspace.replication());
        boolean hasDurableWrites = keyspace.hasDurableWrites();
        for (Property property : properties) {
            switch (property.name()) {
                case REPLICATION -> replication = new TreeMap<>(PropertyValues.getMap(property));
                case DURABLE_WRITES -> hasDurableWrites = PropertyValues.getBoolean(property);
                default -> throw PropertyValues.createError("unknown keyspace option " + property.name());
            }
        }
        String className = replication.remove(CLASS_KEY);
        if (className == null) {
            throw PropertyValues.createError("option replication must be a map with a 'class'");
        }
        checkReplicationFactors(className, replication);
        replication.put(CLASS_KEY, className.contains(".") ? className : STRATEGY_PACKAGE + className);
        return new Keyspace(keyspace.name(), replication, hasDurableWrites, keyspace.userTypes());
    }

    /** Drivers parse the factors of these two classes, and lose all schema metadata if one is malformed. */
    private static void checkReplicationFactors(String className, Map<String, String> factors) {
        boolean isSimple = className.endsWith("SimpleStrategy");
        if (isSimple && !factors.isEmpty() && !factors.containsKey(FACTOR_KEY)) {
            throw PropertyValues.createError("SimpleStrategy takes a 'replication_factor', got " + factors.keySet());
        }
        if (isSimple || className.endsWith("NetworkTopologyStrategy")) {
            factors.forEach((name, factor) -> {
                if (!isReplicationFactor(factor)) {
                    throw PropertyValues.createError("replication option " + name + " must be 0 to 999, got " + factor);
                }
            });
        }
    }

    private static boolean isReplicationFactor(String value) {
        return value.matches("[0-9]{1,3}");
    }
}
