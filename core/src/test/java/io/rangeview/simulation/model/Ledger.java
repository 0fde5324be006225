package io.rangeview.simulation.model;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The tables of the ledger workload, each with a {@code SELECT *} view by {@code owner}.
 *
 * <ul>
 *   <li>{@code accounts (id, owner, head, entries, extra)}: every write appends its id to the list {@code entries}, and
 *       sets {@code head} and {@code extra} to it. The column {@code extra} is added and dropped repeatedly.
 *   <li>{@code leases (id, owner)}: rows with a TTL, whose {@code owner} equals their {@code id}.
 *   <li>{@code permits (id, owner, head, entries)}: leases in permanent rows. Their view has the filter {@code
 *       entries CONTAINS ACTIVE}, and only that element of the set has the TTL. Its first clustering column is {@code head}, which
 *       is nullable and expires earlier or later.
 * </ul>
 */
public final class Ledger {
    public static final String KEYSPACE = "ledger";
    public static final int ACCOUNT_COUNT = 8;
    public static final int OWNER_COUNT = 3;
    public static final long MAX_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(8);

    public static final int ID = 0;
    public static final int OWNER = 1;
    public static final int HEAD = 2;
    public static final int ENTRIES = 3;

    /** Stands for a null value, and for the id of {@code extra} while the table lacks it. */
    public static final int NONE = -1;

    public static final CollectionType ENTRIES_TYPE = CollectionType.ofList(ScalarType.INT);

    /** The element of a permit's {@code entries} that expires. */
    public static final int ACTIVE = 1;

    private static final Column ID_COLUMN = new Column(ID, "id", ScalarType.INT, ColumnKind.CLUSTERING, false);
    private static final String EXTRA_NAME = "extra";

    private Ledger() {}

    /** Returns {@code schema} with the tables and their views. */
    public static Schema addTables(Schema schema) {
        int firstId = schema.nextTableId();
        Column owner = new Column(OWNER, "owner", ScalarType.INT, ColumnKind.REGULAR, false);
        Table accounts = createTable(
                firstId,
                "accounts",
                List.of(
                        new Column(ENTRIES, "entries", ENTRIES_TYPE, ColumnKind.REGULAR, false),
                        new Column(HEAD, "head", ScalarType.INT, ColumnKind.REGULAR, false),
                        owner));
        Table leases = createTable(firstId + 1, "leases", List.of(owner));
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.addAll(List.of(accounts, leases, createView(firstId + 2, accounts), createView(firstId + 3, leases)));
        Column flags = new Column(ENTRIES, "entries", CollectionType.ofSet(ScalarType.INT), ColumnKind.REGULAR, false);
        Column head = new Column(HEAD, "head", ScalarType.INT, ColumnKind.REGULAR, false);
        Table permits = createTable(firstId + 4, "permits", List.of(flags, head, owner));
        Table permitView = createView(
                firstId + 5,
                permits,
                List.of(
                        new Column(HEAD, "head", ScalarType.INT, ColumnKind.CLUSTERING, true, KeyEncoding.NULLABLE),
                        ID_COLUMN));
        ColumnFilter filter =
                new ColumnFilter(ENTRIES, flags.type(), Operator.CONTAINS, List.of(Values.encodeInt(ACTIVE)));
        tables.addAll(List.of(permits, permitView.withView(permitView.view().withFilters(List.of(filter), ""))));
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.add(new Keyspace(KEYSPACE, Map.of(), true));
        return schema.withContent(keyspaces, tables);
    }

    /** Adds the column {@code extra} to the accounts and their views, under a new id, or drops it. */
    public static Schema addOrDropColumn(Schema schema) {
        Table accounts = findAccounts(schema);
        Column extra = accounts.findColumn(EXTRA_NAME);
        List<Table> tables = new ArrayList<>();
        for (Table table : schema.tables()) {
            if (table.id() != accounts.id() && !schema.getViewsOf(accounts.id()).contains(table)) {
                tables.add(table);
                continue;
            }
            List<Column> columns = table.getColumns();
            if (!columns.remove(extra)) {
                columns.add(new Column(accounts.nextColumnId(), EXTRA_NAME, ScalarType.INT, ColumnKind.REGULAR, false));
            }
            tables.add(table.withColumns(columns));
        }
        return schema.withTables(tables);
    }

    /** Creates a second view of {@code baseTableId}, or drops it. */
    public static Schema createOrDropView(Schema schema, int baseTableId) {
        List<Table> views = schema.getViewsOf(baseTableId);
        if (views.size() == 1) {
            return schema.withTable(createView(schema.nextTableId(), schema.findTable(baseTableId)));
        }
        return schema.withTables(schema.tables().stream()
                .filter(table -> !table.equals(views.getLast()))
                .toList());
    }

    public static Table findAccounts(Schema schema) {
        return schema.findTable(KEYSPACE, "accounts");
    }

    public static Table findLeases(Schema schema) {
        return schema.findTable(KEYSPACE, "leases");
    }

    public static Table findPermits(Schema schema) {
        return schema.findTable(KEYSPACE, "permits");
    }

    public static List<Table> listTables(Schema schema) {
        return schema.tables().stream()
                .filter(table -> table.keyspace().equals(KEYSPACE))
                .toList();
    }

    public static int getExtraColumnId(Table table) {
        Column extra = table.findColumn(EXTRA_NAME);
        return extra == null ? NONE : extra.id();
    }

    /** Returns a read of all columns, in the order of their ids. */
    public static ReadRequest createRead(Table table, long schemaVersion, KeyRange keys, boolean isSerial) {
        List<ReadRequest.Selector> selectors = table.getColumns().stream()
                .sorted(Comparator.comparingInt(Column::id))
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        return new ReadRequest(table.id(), schemaVersion, keys, false, selectors, Integer.MAX_VALUE, isSerial);
    }

    /** Returns the rows of a {@link #createRead} of accounts or leases. A lease has only an id and an owner. */
    public static List<LedgerRow> decodeRows(ReadRequest request, ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        List<LedgerRow> rows = new ArrayList<>();
        while (rows.size() < result.rowCount()) {
            byte[][] values = new byte[ENTRIES + 2][];
            for (int index = 0; index < request.selectors().size(); index++) {
                int length = reader.readInt();
                values[index] = length < 0 ? null : reader.readRaw(length);
            }
            List<byte[]> entries = values[ENTRIES] == null ? List.of() : ENTRIES_TYPE.decodeElements(values[ENTRIES]);
            rows.add(new LedgerRow(
                    decodeInt(values[ID]),
                    decodeInt(values[OWNER]),
                    decodeInt(values[HEAD]),
                    entries.stream().map(Ledger::decodeInt).toList(),
                    decodeInt(values[ENTRIES + 1])));
        }
        return rows;
    }

    /** Returns whether a permit satisfies the filter of its view. */
    public static boolean isActive(LedgerRow permit) {
        return permit.entries().contains(ACTIVE);
    }

    public static int decodeInt(byte[] value) {
        return value == null ? NONE : (int) Values.decodeInteger(value);
    }

    private static Table createTable(int id, String name, List<Column> regularColumns) {
        Column key = new Column(ID, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
        return new Table(id, KEYSPACE, name, List.of(key), List.of(), regularColumns, Map.of(), null);
    }

    private static Table createView(int id, Table baseTable) {
        return createView(id, baseTable, List.of(ID_COLUMN));
    }

    private static Table createView(int id, Table baseTable, List<Column> clusteringKey) {
        return new Table(
                id,
                KEYSPACE,
                baseTable.name() + "_by_owner_" + id,
                List.of(new Column(OWNER, "owner", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                clusteringKey,
                baseTable.regularColumns().stream()
                        .filter(column -> column.id() != OWNER
                                && clusteringKey.stream().noneMatch(key -> key.id() == column.id()))
                        .toList(),
                Map.of(),
                new ViewDefinition(
                        baseTable.id(), List.of(), "", true, TimeUnit.NANOSECONDS.toMillis(MAX_STALENESS_NANOS)));
    }
}
