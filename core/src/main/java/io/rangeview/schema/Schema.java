package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of all keyspaces, tables and views. It is a class rather than a record because it holds
 * indexes, which make the lookups constant-time. Table ids start at 1 and are never reused.
 *
 * <p>A request names the version that it was planned with. The <em>plan version</em> of a table is the version that last
 * changed what a plan takes from it, and replicas refuse an older plan.
 */
public final class Schema {
    public static final Schema EMPTY = new Schema(0, List.of(), List.of(), 1);
    public static final long DEFAULT_MAX_STALENESS_MILLIS = 8000;

    private static final int NAME_BUCKET_COUNT = 1024;

    private final long version;
    private final List<Keyspace> keyspaces;
    private final List<Table> tables;
    private final int nextTableId;
    /** By table id. A table that was never altered has no entry. */
    private final Map<Integer, Long> planVersions;
    /** The version that created each user type or last renamed a field, by its qualified name. A type of release 0.1.0 has no entry. */
    private final Map<String, Long> typeVersions;
    /** The version that last dropped a table, view or keyspace, by a hash bucket of its name, which bounds the size. */
    private final Map<Integer, Long> dropVersions;
    /** By the view's qualified name. */
    private final Map<String, StalenessDecrease> stalenessDecreases;

    /** Oldest first. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private final List<Removal> removals;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    private final boolean isArchived;

    /** Null for {@link ClusterMode#INITIAL}. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private final @Nullable ClusterMode mode;

    private final transient List<Table> views;
    private final transient Map<String, Keyspace> keyspacesByName = new HashMap<>();
    private final transient Map<String, Map<String, Table>> tablesByKeyspace = new HashMap<>();
    private final transient Int2ObjectHashMap<Table> tablesById = new Int2ObjectHashMap<>();
    private final transient Int2ObjectHashMap<Table> retainedTablesById = new Int2ObjectHashMap<>();
    private final transient Int2ObjectHashMap<List<Table>> viewsByBaseTableId = new Int2ObjectHashMap<>();

    /** Creates a schema whose tables were never altered. */
    public Schema(long version, List<Keyspace> keyspaces, List<Table> tables, int nextTableId) {
        this(version, keyspaces, tables, nextTableId, Map.of(), Map.of(), Map.of(), Map.of(), List.of(), false, null);
    }

    /** {@code planVersions} and {@code typeVersions} are null in the JSON of release 0.1.0, and the later maps also in that of 0.2.0. */
    @JsonCreator
    private Schema(
            @JsonProperty("version") long version,
            @JsonProperty("keyspaces") List<Keyspace> keyspaces,
            @JsonProperty("tables") List<Table> tables,
            @JsonProperty("next_table_id") int nextTableId,
            @JsonProperty("plan_versions") @Nullable Map<Integer, Long> planVersions,
            @JsonProperty("type_versions") @Nullable Map<String, Long> typeVersions,
            @JsonProperty("drop_versions") @Nullable Map<Integer, Long> dropVersions,
            @JsonProperty("staleness_decreases") @Nullable Map<String, StalenessDecrease> stalenessDecreases,
            @JsonProperty("removals") @Nullable List<Removal> removals,
            @JsonProperty("is_archived") boolean isArchived,
            @JsonProperty("mode") @Nullable ClusterMode mode) {
        this.mode = mode;
        this.version = version;
        this.keyspaces = List.copyOf(keyspaces);
        this.tables = List.copyOf(tables);
        this.nextTableId = nextTableId;
        this.planVersions = planVersions == null ? Map.of() : Map.copyOf(planVersions);
        this.typeVersions = typeVersions == null ? Map.of() : Map.copyOf(typeVersions);
        this.dropVersions = dropVersions == null ? Map.of() : Map.copyOf(dropVersions);
        this.stalenessDecreases = stalenessDecreases == null ? Map.of() : Map.copyOf(stalenessDecreases);
        this.isArchived = isArchived;
        this.removals = removals == null ? List.of() : List.copyOf(removals);
        listRetainedTables().forEach(table -> retainedTablesById.put(table.id(), table));
        this.views = tables.stream().filter(Table::isView).toList();
        for (Keyspace keyspace : keyspaces) {
            keyspacesByName.put(keyspace.name(), keyspace);
        }
        for (Table table : tables) {
            indexTable(table);
        }
    }

    public long version() {
        return version;
    }

    public List<Keyspace> keyspaces() {
        return keyspaces;
    }

    /** Returns the base tables and the views. */
    public List<Table> tables() {
        return tables;
    }

    /** Returns the tables and views that clients can see, which are all but indexes and the {@link StagedTables}. */
    public List<Table> listNamedTables() {
        return tables.stream()
                .filter(table -> !StagedTables.isStaged(table) && !table.isIndex())
                .toList();
    }

    public int nextTableId() {
        return nextTableId;
    }

    public @Nullable Keyspace findKeyspace(String name) {
        return keyspacesByName.get(name);
    }

    public @Nullable Table findTable(int id) {
        return tablesById.get(id);
    }

    /** As {@link #findTable(int)}, and it also finds the base tables of the {@link #removals}. */
    public @Nullable Table findStoredTable(int id) {
        Table table = findTable(id);
        return table == null ? retainedTablesById.get(id) : table;
    }

    /** Returns the drops and truncations that can be undone, oldest first. */
    public List<Removal> removals() {
        return removals;
    }

    /** Returns the base tables of the {@link #removals}. */
    public List<Table> listRetainedTables() {
        return removals.stream()
                .flatMap(removal -> removal.listBaseTables().stream())
                .toList();
    }

    /** Returns the same version with {@code newRemovals}, so this version must not be committed yet. */
    public Schema replaceRemovals(List<Removal> newRemovals) {
        return new Schema(
                version,
                keyspaces,
                tables,
                nextTableId,
                planVersions,
                typeVersions,
                dropVersions,
                stalenessDecreases,
                newRemovals,
                isArchived,
                mode);
    }

    /** Returns whether the ranges log the changes of all tables for a continuous backup. */
    public boolean isArchived() {
        return isArchived;
    }

    /** Returns the next version with {@code newIsArchived}, or this schema if it has that value. */
    public Schema withArchived(boolean newIsArchived) {
        return newIsArchived == isArchived
                ? this
                : new Schema(
                        version + 1,
                        keyspaces,
                        tables,
                        nextTableId,
                        planVersions,
                        typeVersions,
                        dropVersions,
                        stalenessDecreases,
                        removals,
                        newIsArchived,
                        mode);
    }

    public ClusterMode getMode() {
        return mode == null ? ClusterMode.INITIAL : mode;
    }

    public boolean isStandby() {
        return getMode().kind() == ClusterMode.Kind.STANDBY;
    }

    /** Returns the next version, in which all plans for base tables are stale. So a range refuses the writes that an earlier mode has admitted. */
    public Schema withMode(ClusterMode.Kind kind, String location) {
        Map<Integer, Long> newPlanVersions = new HashMap<>(planVersions);
        tables.stream().filter(table -> !table.isView()).forEach(table -> newPlanVersions.put(table.id(), version + 1));
        return new Schema(
                version + 1,
                keyspaces,
                tables,
                nextTableId,
                newPlanVersions,
                typeVersions,
                dropVersions,
                stalenessDecreases,
                removals,
                isArchived,
                new ClusterMode(kind, version + 1, location));
    }

    /** Returns the next version, with the content and the ids of {@code source}, which is another cluster's and has unrelated versions. */
    public Schema withContentOf(Schema source) {
        Schema next = withContent(source.keyspaces, source.tables);
        return new Schema(
                        next.version,
                        source.keyspaces,
                        source.tables,
                        Math.max(nextTableId, source.nextTableId),
                        next.planVersions,
                        next.typeVersions,
                        next.dropVersions,
                        next.stalenessDecreases,
                        source.removals,
                        isArchived,
                        mode)
                .withIndexStalenessDecreases(this);
    }

    public @Nullable Table findTable(String keyspace, String name) {
        Map<String, Table> tablesByName = tablesByKeyspace.get(keyspace);
        return tablesByName == null ? null : tablesByName.get(name);
    }

    /** Returns the oldest schema version with which a request to the table may be planned. */
    public long getPlanVersion(int tableId) {
        return planVersions.getOrDefault(tableId, 0L);
    }

    /** Returns whether the table was dropped, or was altered after {@code plannedVersion}. */
    public boolean isPlanStale(int tableId, long plannedVersion) {
        return (tableId < nextTableId && findTable(tableId) == null) || plannedVersion < getPlanVersion(tableId);
    }

    /** Returns a number that tells {@code type} from every dropped type of its name, and from itself before a field was renamed. */
    public long getCreationVersion(UserType type) {
        return typeVersions.getOrDefault(type.getQualifiedName(), 0L);
    }

    /** Returns a version that is not below that of the last drop of {@code table}'s name. It is 0 only if there was none. */
    public long getDropVersion(Table table) {
        return dropVersions.getOrDefault(getNameBucket(table), 0L);
    }

    /** Returns a version that is not below that of the last drop of {@code keyspaceName}, unless release 0.4.0 or an earlier one executed it. */
    public long getKeyspaceDropVersion(String keyspaceName) {
        return dropVersions.getOrDefault(getKeyspaceBucket(keyspaceName), 0L);
    }

    /** Returns the decreases that some node may not know yet, by the view's qualified name or the key of an {@link IndexedTerm}. */
    public Map<String, StalenessDecrease> getStalenessDecreases() {
        return stalenessDecreases;
    }

    /** Returns the materialized views and the indexes. */
    public List<Table> getViews() {
        return views;
    }

    public List<Table> getViewsOf(int baseTableId) {
        return viewsByBaseTableId.getOrDefault(baseTableId, List.of());
    }

    public Table getBaseTable(Table view) {
        return Objects.requireNonNull(
                findTable(Objects.requireNonNull(view.view()).baseTableId()));
    }

    public List<Table> listIndexesOf(int baseTableId) {
        return getViewsOf(baseTableId).stream().filter(Table::isIndex).toList();
    }

    public List<Table> listMaterializedViewsOf(int baseTableId) {
        return getViewsOf(baseTableId).stream().filter(view -> !view.isIndex()).toList();
    }

    public @Nullable Table findIndex(String keyspace, String indexName) {
        return views.stream()
                .filter(view -> view.isIndex()
                        && view.keyspace().equals(keyspace)
                        && view.getIndex().name().equals(indexName))
                .findFirst()
                .orElse(null);
    }

    /** Returns the next version, with {@code newKeyspaces}. */
    public Schema withKeyspaces(List<Keyspace> newKeyspaces) {
        return withContent(newKeyspaces, tables);
    }

    /** Returns the next version, with {@code newTables}. */
    public Schema withTables(List<Table> newTables) {
        return withContent(keyspaces, newTables);
    }

    /** Returns the next version, with {@code table} added. */
    public Schema withTable(Table table) {
        List<Table> newTables = new ArrayList<>(tables);
        newTables.add(table);
        return withTables(newTables);
    }

    /**
     * Returns the next version, with {@code newType} added to its keyspace or replaced wherever it is used. {@link
     * StagedTables} keep the types of their backup, which the restore compares with the schema's when it publishes them.
     */
    public Schema withUserType(UserType newType) {
        List<Keyspace> newKeyspaces = new ArrayList<>();
        for (Keyspace keyspace : keyspaces) {
            List<UserType> types = new ArrayList<>(keyspace.userTypes());
            types.replaceAll(type -> type.withUserType(newType));
            if (keyspace.name().equals(newType.keyspace()) && keyspace.findUserType(newType.name()) == null) {
                types.add(newType);
            }
            newKeyspaces.add(keyspace.withUserTypes(types));
        }
        return withContent(
                newKeyspaces,
                tables.stream()
                        .map(table -> StagedTables.isStaged(table) ? table : table.withUserType(newType))
                        .toList());
    }

    /** Returns the next version, whose {@link #nextTableId} is above every id in {@code newTables}. */
    public Schema withContent(List<Keyspace> newKeyspaces, List<Table> newTables) {
        int newNextTableId = nextTableId;
        Map<Integer, Long> newPlanVersions = new HashMap<>();
        Set<Integer> newTableIds = new HashSet<>();
        for (Table table : newTables) {
            newNextTableId = Math.max(newNextTableId, table.id() + 1);
            newTableIds.add(table.id());
            if (outdatesPlans(table)) {
                newPlanVersions.put(table.id(), version + 1);
            } else if (planVersions.containsKey(table.id())) {
                newPlanVersions.put(table.id(), getPlanVersion(table.id()));
            }
        }
        List<Table> numberedTables = new ArrayList<>(newTables);
        newNextTableId = ChangeStreams.assignIds(this, numberedTables, newNextTableId);
        return new Schema(
                version + 1,
                newKeyspaces,
                numberedTables,
                newNextTableId,
                newPlanVersions,
                computeTypeVersions(newKeyspaces),
                computeDropVersions(newKeyspaces, newTables),
                computeStalenessDecreases(newTables),
                Removals.excludeTables(removals, newTableIds::contains),
                isArchived,
                mode);
    }

    private boolean outdatesPlans(Table newTable) {
        Table oldTable = findTable(newTable.id());
        if (oldTable == null) {
            return retainedTablesById.containsKey(newTable.id());
        }
        return !oldTable.hasSamePlans(newTable)
                || isBoundLowered(oldTable, getMaxStalenessMillis(newTable))
                || (!StagedTables.isStaged(oldTable) && !oldTable.name().equals(newTable.name()));
    }

    /**
     * Returns this version with a decrease for each {@link IndexedTerm} whose lookups may lag less than in {@code oldSchema}. A query names
     * no index, so the key of that decrease names the table and the column.
     */
    public Schema withIndexStalenessDecreases(Schema oldSchema) {
        Map<String, StalenessDecrease> newDecreases = new HashMap<>(stalenessDecreases);
        Map<String, Long> newMillisByTerm = IndexedTerm.computeStalenessMillis(this);
        IndexedTerm.computeStalenessMillis(oldSchema).forEach((term, formerMillis) -> {
            if (formerMillis > newMillisByTerm.getOrDefault(term, 0L)) {
                newDecreases.merge(
                        term,
                        new StalenessDecrease(version, formerMillis),
                        (earlier, _) -> new StalenessDecrease(version, Math.max(formerMillis, earlier.formerMillis())));
            }
        });
        newDecreases
                .entrySet()
                .removeIf(entry -> entry.getValue().formerMillis() <= newMillisByTerm.getOrDefault(entry.getKey(), 0L));
        return newDecreases.equals(stalenessDecreases) ? this : replaceStalenessDecreases(version, newDecreases);
    }

    /** Returns the next version, without the {@link #getStalenessDecreases} of {@code viewNames}. */
    public Schema withoutStalenessDecreases(Set<String> viewNames) {
        Map<String, StalenessDecrease> newDecreases = new HashMap<>(stalenessDecreases);
        newDecreases.keySet().removeAll(viewNames);
        return replaceStalenessDecreases(version + 1, newDecreases);
    }

    private Schema replaceStalenessDecreases(long newVersion, Map<String, StalenessDecrease> newDecreases) {
        return new Schema(
                newVersion,
                keyspaces,
                tables,
                nextTableId,
                planVersions,
                typeVersions,
                dropVersions,
                newDecreases,
                removals,
                isArchived,
                mode);
    }

    /** Returns an equal schema that uses the instances of {@code other} for the tables that are equal in both. */
    public Schema shareTablesWith(Schema other) {
        List<Table> sharedTables = new ArrayList<>();
        for (Table table : tables) {
            Table otherTable = other.findTable(table.id());
            sharedTables.add(otherTable != null && otherTable.equals(table) ? otherTable : table);
        }
        return new Schema(
                version,
                keyspaces,
                sharedTables,
                nextTableId,
                planVersions,
                typeVersions,
                dropVersions,
                stalenessDecreases,
                removals.equals(other.removals) ? other.removals : removals,
                isArchived,
                mode);
    }

    /** Returns the same content with a higher version and a higher next table id. */
    public Schema withGaps(long versionGap, int tableIdGap) {
        return new Schema(
                version + versionGap,
                keyspaces,
                tables,
                nextTableId + tableIdGap,
                planVersions,
                typeVersions,
                dropVersions,
                stalenessDecreases,
                removals,
                isArchived,
                mode);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Schema schema
                && version == schema.version
                && nextTableId == schema.nextTableId
                && planVersions.equals(schema.planVersions)
                && typeVersions.equals(schema.typeVersions)
                && dropVersions.equals(schema.dropVersions)
                && stalenessDecreases.equals(schema.stalenessDecreases)
                && isArchived == schema.isArchived
                && Objects.equals(mode, schema.mode)
                && removals.equals(schema.removals)
                && keyspaces.equals(schema.keyspaces)
                && tables.equals(schema.tables);
    }

    @Override
    public int hashCode() {
        return Objects.hash(version, nextTableId);
    }

    @Override
    public String toString() {
        return "Schema[version=" + version + ", keyspaces=" + keyspaces + ", tables=" + tables + "]";
    }

    private Map<String, Long> computeTypeVersions(List<Keyspace> newKeyspaces) {
        Map<String, Long> newTypeVersions = new HashMap<>();
        for (Keyspace keyspace : newKeyspaces) {
            Keyspace oldKeyspace = findKeyspace(keyspace.name());
            for (UserType type : keyspace.userTypes()) {
                UserType oldType = oldKeyspace == null ? null : oldKeyspace.findUserType(type.name());
                boolean isNew =
                        oldType == null || Collections.indexOfSubList(type.fieldNames(), oldType.fieldNames()) != 0;
                newTypeVersions.put(type.getQualifiedName(), isNew ? version + 1 : getCreationVersion(type));
            }
        }
        return newTypeVersions;
    }

    private Map<Integer, Long> computeDropVersions(List<Keyspace> newKeyspaces, List<Table> newTables) {
        Set<String> newNames = newTables.stream()
                .filter(table -> !StagedTables.isStaged(table))
                .map(Table::getQualifiedName)
                .collect(Collectors.toSet());
        Map<Integer, Long> newDropVersions = new HashMap<>(dropVersions);
        for (Table table : listNamedTables()) {
            if (!newNames.contains(table.getQualifiedName())) {
                newDropVersions.put(getNameBucket(table), version + 1);
            }
        }
        Set<String> newKeyspaceNames = newKeyspaces.stream().map(Keyspace::name).collect(Collectors.toSet());
        for (Keyspace keyspace : keyspaces) {
            if (!newKeyspaceNames.contains(keyspace.name())) {
                newDropVersions.put(getKeyspaceBucket(keyspace.name()), version + 1);
            }
        }
        return newDropVersions;
    }

    private Map<String, StalenessDecrease> computeStalenessDecreases(List<Table> newTables) {
        Map<String, Long> newMillisByName = newTables.stream()
                .filter(table -> !StagedTables.isStaged(table))
                .collect(Collectors.toMap(Table::getQualifiedName, Schema::getMaxStalenessMillis, Math::max));
        Map<String, StalenessDecrease> newDecreases = new HashMap<>(stalenessDecreases);
        for (Table view : views) {
            String name = view.getQualifiedName();
            if (!StagedTables.isStaged(view) && isBoundLowered(view, newMillisByName.getOrDefault(name, 0L))) {
                StalenessDecrease earlier = newDecreases.get(name);
                long formerMillis = Math.max(getMaxStalenessMillis(view), earlier == null ? 0 : earlier.formerMillis());
                newDecreases.put(name, new StalenessDecrease(version + 1, formerMillis));
            }
        }
        newDecreases
                .entrySet()
                .removeIf(entry -> entry.getValue().formerMillis() <= newMillisByName.getOrDefault(entry.getKey(), 0L));
        return newDecreases;
    }

    /** @param newMillis 0 for a dropped view, whose name a view with any bound may take */
    private static boolean isBoundLowered(Table oldTable, long newMillis) {
        return getMaxStalenessMillis(oldTable) > newMillis;
    }

    /** Returns 0 for a base table. */
    public static long getMaxStalenessMillis(Table table) {
        return table.view() == null ? 0 : table.view().maxStalenessMillis();
    }

    private static int getNameBucket(Table table) {
        return Math.floorMod(table.getQualifiedName().hashCode(), NAME_BUCKET_COUNT);
    }

    /** These buckets follow those of the tables. */
    private static int getKeyspaceBucket(String keyspaceName) {
        return NAME_BUCKET_COUNT + Math.floorMod(keyspaceName.hashCode(), NAME_BUCKET_COUNT);
    }

    private void indexTable(Table table) {
        tablesById.put(table.id(), table);
        if (!StagedTables.isStaged(table) && !table.isIndex()) {
            tablesByKeyspace
                    .computeIfAbsent(table.keyspace(), _ -> new HashMap<>())
                    .put(table.name(), table);
        }
        ViewDefinition view = table.view();
        if (view != null) {
            List<Table> baseViews = new ArrayList<>(getViewsOf(view.baseTableId()));
            baseViews.add(table);
            viewsByBaseTableId.put(view.baseTableId(), List.copyOf(baseViews));
        }
    }
}
