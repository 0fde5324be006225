package io.rangeview.backup;

import static io.rangeview.backup.format.BackupException.createInvalid;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.StalenessDecrease;
import io.rangeview.schema.Table;
import io.rangeview.schema.TypeRules;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema changes of a restore. The first adds {@link StagedTables}, each named after its id in the backup. The second
 * gives them their names, and adds their keyspaces, types and views, all at once. Methods throw a {@link BackupException} if
 * the backup conflicts with the cluster's schema.
 */
public final class RestorePlan {
    /** Only staged tables have it. */
    private static final String CUT_HASH_OPTION = "restore_cut_hash";

    /** Marks the staged tables that a {@link BulkLoad} fills. */
    private static final String BULK_LOAD_OPTION = "restore_bulk_load";

    private final Schema source;
    private final BackupOptions options;
    private final List<Table> sourceTables;

    public RestorePlan(Schema source, BackupOptions options) {
        this.source = HiddenKeyspace.renameKeyspace(source);
        this.options = options;
        List<Table> tables = this.source.listNamedTables().stream()
                .filter(table -> !table.isView())
                .toList();
        this.sourceTables = tables.stream()
                .filter(table -> options.table() == null
                        || table.getQualifiedName().equals(HiddenKeyspace.renameTable(options.table())))
                .toList();
        if (options.table() != null && sourceTables.isEmpty()) {
            throw createInvalid("the backup has no table " + options.table() + "; its tables are "
                    + tables.stream().map(Table::getQualifiedName).toList()
                    + ". If it was dropped, choose an earlier state with --at or --backup");
        }
    }

    RestorePlan(Removal removal, BackupOptions options) {
        this(Schema.EMPTY.withContent(List.of(removal.keyspace()), removal.tables()), options);
    }

    /** Returns the schema that the restore would leave. */
    public Schema checkConflicts(Schema schema) {
        return publishTables(stageTables(schema, 0, null, false), 0);
    }

    /** Returns the part of {@code image} that the restore reads. */
    RangeImage selectTables(RangeImage image) {
        return image.selectOrAddTables(sourceTables.stream().map(Table::id).collect(Collectors.toSet()));
    }

    /** Refuses to continue if an earlier attempt may have loaded ranges from other cuts, which could divide a logged batch. */
    static void checkCutHash(Schema schema, long jobId, @Nullable String cutHash) {
        if (StagedTables.listTables(schema, jobId).stream()
                .anyMatch(table -> !Objects.equals(table.options().get(CUT_HASH_OPTION), cutHash))) {
            throw createInvalid("nodes of another release have started to load this time; start the restore again");
        }
    }

    /**
     * Returns {@code schema} if it has the staged tables already.
     *
     * @param cutHash as in {@link RestoreSource#hashCuts}
     */
    Schema stageTables(Schema schema, long jobId, @Nullable String cutHash, boolean isBulkLoad) {
        if (sourceTables.isEmpty() || !StagedTables.listTables(schema, jobId).isEmpty()) {
            return schema;
        }
        List<Table> tables = new ArrayList<>(schema.tables());

        int nextId = schema.nextTableId();
        for (Table table : sourceTables) {
            // The upgrade of an older format waits until the table is whole, because it scans the keys.
            tables.add(table.withId(nextId++)
                    .withOptions(addOptions(table.options(), cutHash, isBulkLoad && !schema.isArchived()))
                    .withName(StagedTables.getKeyspaceName(jobId), Integer.toString(table.id()))
                    .withFormatVersion(Table.FORMAT_VERSION));
        }
        return schema.withTables(tables);
    }

    static boolean isBulkLoad(Schema schema, long jobId) {
        return StagedTables.listTables(schema, jobId).stream()
                .anyMatch(table -> table.options().containsKey(BULK_LOAD_OPTION));
    }

    private static Map<String, String> addOptions(
            Map<String, String> tableOptions, @Nullable String cutHash, boolean isBulkLoad) {
        Map<String, String> newOptions = new TreeMap<>(tableOptions);
        newOptions.compute(CUT_HASH_OPTION, (_, _) -> cutHash);
        newOptions.compute(BULK_LOAD_OPTION, (_, _) -> isBulkLoad ? "true" : null);
        return newOptions;
    }

    /** Returns the id of each staged table by its id in the backup. */
    static Map<Integer, Integer> findStagedTableIds(Schema schema, long jobId) {
        Map<Integer, Integer> tableIds = new TreeMap<>();
        StagedTables.listTables(schema, jobId)
                .forEach(table -> tableIds.put(Integer.valueOf(table.name()), table.id()));
        return tableIds;
    }

    /** Returns {@code schema} if the tables are published already, or the job has ended. */
    Schema publishTables(Schema schema, long jobId) {
        Map<Integer, Integer> stagedIds = findStagedTableIds(schema, jobId);
        return stagedIds.size() == sourceTables.size()
                ? publishTables(
                        schema,
                        stagedIds,
                        schema.tables().stream()
                                .filter(table -> !table.keyspace().equals(StagedTables.getKeyspaceName(jobId)))
                                .toList(),
                        table -> DroppedEncryption.dropOptions(table, jobId))
                : schema;
    }

    /**
     * Returns the next version of {@code schema}, with {@code otherTables} and the restored ones.
     *
     * @param storedIds the id under which the ranges store the rows of each table, by its id in the source
     */
    Schema publishTables(Schema schema, Map<Integer, Integer> storedIds, List<Table> otherTables) {
        return publishTables(schema, storedIds, otherTables, UnaryOperator.identity());
    }

    private Schema publishTables(
            Schema schema, Map<Integer, Integer> storedIds, List<Table> otherTables, UnaryOperator<Table> tableMapper) {
        Schema otherSchema = schema.withTables(otherTables);
        List<Table> tables = new ArrayList<>(otherTables);
        int nextId = schema.nextTableId();
        for (Table sourceTable : sourceTables) {
            Table table = renameTable(sourceTable).withId(requireNonNull(storedIds.get(sourceTable.id())));
            tables.add(checkName(table, otherSchema));
            for (Table view : listSourceViews(sourceTable)) {
                if (view.isIndex()) {
                    tables.add(restoreIndex(view, nextId++, sourceTable, table, otherSchema));
                    continue;
                }
                String name = table.getQualifiedName().equals(sourceTable.getQualifiedName())
                        ? view.name()
                        : prefixViewName(table, view.name());
                Table newView = view.withId(nextId++)
                        .withName(table.keyspace(), name)
                        .withFormatVersion(Table.FORMAT_VERSION)
                        .withView(requireNonNull(view.view())
                                .withBaseTableId(table.id())
                                .withPartitionSelection(table));
                tables.add(checkName(newView, otherSchema));
            }
        }
        tables.subList(otherTables.size(), tables.size()).replaceAll(tableMapper);
        return addKeyspaces(schema, tables);
    }

    /** Returns the views that the restored tables have in {@code schema}. */
    List<Table> listRestoredViews(Schema schema) {
        List<Table> views = new ArrayList<>();
        for (Table sourceTable : sourceTables) {
            Table renamed = renameTable(sourceTable);
            Table table = schema.findTable(renamed.keyspace(), renamed.name());
            if (table != null) {
                views.addAll(schema.getViewsOf(table.id()));
            }
        }
        return views;
    }

    /** Returns whether an isolated node may still serve a dropped view under a restored name, with a higher {@code max_staleness}. */
    boolean hasStalenessDecrease(Schema schema) {
        return Stream.concat(sourceTables.stream().map(this::renameTable), listRestoredViews(schema).stream())
                .anyMatch(table -> StalenessDecrease.isAwaitedBy(table, schema));
    }

    private Table renameTable(Table table) {
        String name = requireNonNullElse(options.targetTable(), table.getQualifiedName());
        int dotIndex = name.indexOf('.');
        return table.withName(name.substring(0, dotIndex), name.substring(dotIndex + 1));
    }

    private static Table restoreIndex(Table index, int newId, Table sourceTable, Table table, Schema schema) {
        boolean isRenamed = !table.getQualifiedName().equals(sourceTable.getQualifiedName());
        String name = isRenamed
                ? prefixViewName(table, index.getIndex().name())
                : index.getIndex().name();
        if (schema.findIndex(table.keyspace(), name) != null) {
            throw createInvalid("index " + table.keyspace() + "." + name
                    + " already exists; drop it, or restore the table under another name");
        }
        return index.moveIndex(newId, table, name);
    }

    private static String prefixViewName(Table table, String viewName) {
        String name = table.name() + "_" + viewName;
        if (name.length() > Table.MAX_NAME_LENGTH) {
            throw createInvalid("the length of the view name " + name + " is " + name.length() + ", above the limit of "
                    + Table.MAX_NAME_LENGTH + "; choose a shorter table name");
        }
        return name;
    }

    private static Table checkName(Table table, Schema schema) {
        if (schema.findTable(table.keyspace(), table.name()) != null) {
            throw createInvalid(
                    table.getQualifiedName() + " already exists, and a restore overwrites nothing; drop it, or"
                            + " restore the table under another name");
        }
        return table;
    }

    /** An existing keyspace keeps its options. An existing type is used if it has the backup's fields, or more. */
    private Schema addKeyspaces(Schema schema, List<Table> tables) {
        Map<String, Keyspace> keyspaces = new LinkedHashMap<>();
        schema.keyspaces().forEach(keyspace -> keyspaces.put(keyspace.name(), keyspace));
        List<UserType> existingTypes = new ArrayList<>();
        for (Keyspace restored : listRestoredKeyspaces()) {
            Keyspace keyspace = keyspaces.getOrDefault(restored.name(), restored.withUserTypes(List.of()));
            List<UserType> types = new ArrayList<>(keyspace.userTypes());
            for (UserType type : restored.userTypes()) {
                UserType existingType = keyspace.findUserType(type.name());
                if (existingType == null) {
                    types.add(type);
                } else {
                    checkExistingType(existingType, type, restored);
                    existingTypes.add(existingType);
                }
            }
            keyspaces.put(keyspace.name(), keyspace.withUserTypes(types));
        }
        Schema newSchema = schema.withContent(List.copyOf(keyspaces.values()), tables);
        for (UserType type : existingTypes) {
            newSchema = newSchema.withUserType(type);
        }
        return newSchema;
    }

    /** Returns a type of the source whose name has a definition in {@code schema} that the restored tables cannot use. */
    @Nullable
    UserType findConflictingType(Schema schema) {
        for (Keyspace restored : listRestoredKeyspaces()) {
            Keyspace keyspace = requireNonNullElse(schema.findKeyspace(restored.name()), restored);
            for (UserType type : restored.userTypes()) {
                try {
                    checkExistingType(requireNonNullElse(keyspace.findUserType(type.name()), type), type, restored);
                } catch (BackupException _) {
                    return type;
                }
            }
        }
        return null;
    }

    private void checkExistingType(UserType existingType, UserType restoredType, Keyspace restored) {
        int fieldCount = restoredType.fieldTypes().size();
        if (!listFields(existingType, fieldCount).equals(listFields(restoredType, fieldCount))) {
            throw createInvalid("type " + existingType.getQualifiedName() + " already exists with other fields");
        }
        if (existingType.fieldTypes().size() > fieldCount) {
            checkAddedFields(existingType, restored);
        }
    }

    /** Applies the checks of the {@code ALTER TYPE} that would give the restored tables and types {@code existingType}. */
    private void checkAddedFields(UserType existingType, Keyspace restored) {
        TypeRules rules = new TypeRules(cause -> createInvalid(
                "type " + existingType.getQualifiedName() + " has more fields than in the backup: " + cause));
        restored.userTypes().forEach(type -> rules.checkType(type.withUserType(existingType)));
        for (Table table : sourceTables) {
            rules.checkAddedFields(table, existingType);
            listSourceViews(table).forEach(view -> rules.checkAddedFields(view, existingType));
        }
    }

    private List<Table> listSourceViews(Table sourceTable) {
        return options.skipsViews() ? List.of() : source.getViewsOf(sourceTable.id());
    }

    private List<Keyspace> listRestoredKeyspaces() {
        if (options.table() == null) {
            return source.keyspaces();
        }
        Table table = sourceTables.getFirst();
        Keyspace keyspace = requireNonNull(source.findKeyspace(table.keyspace()));
        List<UserType> types = keyspace.userTypes().stream()
                .filter(type -> usesType(table, type))
                .toList();
        String name = renameTable(table).keyspace();
        if (!types.isEmpty() && !name.equals(keyspace.name())) {
            throw createInvalid(table.getQualifiedName() + " uses the type "
                    + types.getFirst().getQualifiedName() + ", so it can be restored only into keyspace "
                    + keyspace.name());
        }
        return List.of(new Keyspace(name, keyspace.replication(), keyspace.hasDurableWrites(), types));
    }

    private static boolean usesType(Table table, UserType type) {
        UserType emptyType = new UserType(type.keyspace(), type.name(), List.of(), List.of(), false);
        return !table.withUserType(emptyType).getColumns().equals(table.getColumns());
    }

    private static List<List<String>> listFields(UserType type, int maxCount) {
        return List.of(
                type.fieldNames().stream().limit(maxCount).toList(),
                type.fieldTypes().stream()
                        .limit(maxCount)
                        .map(CqlType::getCqlName)
                        .toList());
    }
}
