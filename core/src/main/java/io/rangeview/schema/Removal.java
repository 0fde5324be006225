package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one {@code DROP} or {@code TRUNCATE} has removed. While the schema lists the removal, base replicas <em>retain</em> their
 * rows under the old table ids, and no request can name them. Views keep only their definitions.
 *
 * @param keyspace as it was before the statement
 * @param tables base tables and their views
 * @param timeMillis the cluster time of the statement, or {@link #UNKNOWN_TIME_MILLIS}
 * @param droppedTypeNames the types of {@code keyspace} that were dropped since, so that a current type of such a name is another one.
 *     It is empty before feature version 7
 */
public record Removal(
        Cause cause,
        Keyspace keyspace,
        List<Table> tables,
        long timeMillis,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> droppedTypeNames) {
    /** The coordinator had no cluster time. The metadata leader replaces this as soon as it has one. */
    public static final long UNKNOWN_TIME_MILLIS = 0;

    public enum Cause {
        DROP_TABLE,
        DROP_KEYSPACE,
        TRUNCATE
    }

    public Removal {
        tables = List.copyOf(tables);
        droppedTypeNames = List.copyOf(Objects.requireNonNullElse(droppedTypeNames, List.of()));
    }

    public Removal(Cause cause, Keyspace keyspace, List<Table> tables, long timeMillis) {
        this(cause, keyspace, tables, timeMillis, List.of());
    }

    public List<Table> listBaseTables() {
        return tables.stream().filter(table -> !table.isView()).toList();
    }

    public @Nullable Table findBaseTable(String qualifiedName) {
        return listBaseTables().stream()
                .filter(table -> table.getQualifiedName().equals(qualifiedName))
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns this removal with the field names of {@code newType}, if it has an earlier version of {@code oldType}. An undrop could not tell a
     * rename from another type of the same name. The text of a view's filter may name the fields, so such a view prevents the change.
     */
    public Removal withRenamedFields(UserType oldType, UserType newType) {
        UserType type = keyspace.findUserType(oldType.name());
        if (type == null
                || !type.hasSameName(oldType)
                || droppedTypeNames.contains(type.name())
                || Collections.indexOfSubList(oldType.fieldNames(), type.fieldNames()) != 0
                || tables.stream()
                        .anyMatch(table ->
                                !TypeRules.listFiltersOfType(table, type).isEmpty())) {
            return this;
        }
        List<String> fieldNames =
                newType.fieldNames().subList(0, type.fieldNames().size());
        var renamedType = new UserType(type.keyspace(), type.name(), fieldNames, type.fieldTypes(), false);
        return mapTypes(other -> other.withUserType(renamedType));
    }

    /** Applies {@code mapper} to the types of all columns, and to the keyspace's user types, for which it must return user types. */
    public Removal mapTypes(UnaryOperator<CqlType> mapper) {
        return new Removal(
                cause,
                keyspace.withUserTypes(keyspace.userTypes().stream()
                        .map(type -> (UserType) mapper.apply(type))
                        .toList()),
                tables.stream().map(table -> table.mapTypes(mapper)).toList(),
                timeMillis,
                droppedTypeNames);
    }

    /** Adds the types that {@code schema} lacks to {@link #droppedTypeNames}. */
    Removal withDroppedTypes(Schema schema) {
        Keyspace current = schema.findKeyspace(keyspace.name());
        List<String> names = keyspace.userTypes().stream()
                .map(UserType::name)
                .filter(name ->
                        current == null || current.findUserType(name) == null || droppedTypeNames.contains(name))
                .toList();
        return new Removal(cause, keyspace, tables, timeMillis, names);
    }

    /** Returns this removal without the base tables whose ids match {@code isExcluded}, and without their views. */
    Removal withoutBaseTables(IntPredicate isExcluded) {
        List<Table> remainingTables = tables.stream()
                .filter(table -> !isExcluded.test(
                        table.view() == null ? table.id() : table.view().baseTableId()))
                .toList();
        return remainingTables.size() == tables.size()
                ? this
                : new Removal(cause, keyspace, remainingTables, timeMillis, droppedTypeNames);
    }
}
