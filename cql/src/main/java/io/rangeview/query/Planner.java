package io.rangeview.query;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.ddl.SchemaPlan;
import io.rangeview.query.describe.DescribePlan;
import io.rangeview.query.parse.BatchStatement;
import io.rangeview.query.parse.RoleStatement;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.read.ChangesPlan;
import io.rangeview.query.read.SelectPlan;
import io.rangeview.query.read.SubscriptionPlan;
import io.rangeview.query.role.PasswordHasher;
import io.rangeview.query.role.RolePlan;
import io.rangeview.query.write.BatchPlan;
import io.rangeview.query.write.ChunkPlan;
import io.rangeview.query.write.ChunkStaging;
import io.rangeview.query.write.JsonColumnsCache;
import io.rangeview.query.write.WritePlan;
import io.rangeview.query.write.WritePlanner;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Chooses and builds the plan of a statement. Thread-safe. */
final class Planner {
    private final Map<TableName, VirtualTable> virtualTables = new HashMap<>();
    private final Set<String> virtualKeyspaces = new HashSet<>();
    private final List<Table> systemTables = new ArrayList<>();
    private final JsonColumnsCache jsonColumns = new JsonColumnsCache();
    private final ChunkStaging chunkStaging;
    private final PasswordHasher hasher;

    Planner(List<VirtualTable> virtualTables, PasswordHasher hasher, ChunkStaging chunkStaging) {
        this.chunkStaging = chunkStaging;
        this.hasher = hasher;
        for (VirtualTable virtualTable : virtualTables) {
            Table table = virtualTable.getTable();
            this.virtualTables.put(new TableName(table.keyspace(), table.name()), virtualTable);
            systemTables.add(table);
            virtualKeyspaces.add(table.keyspace());
        }
    }

    Set<String> getVirtualKeyspaces() {
        return virtualKeyspaces;
    }

    Plan planStatement(Statement statement, Schema schema) {
        return switch (statement) {
            case Statement.Select select -> planSelect(select, schema);
            case BatchStatement batch -> {
                batch.statements()
                        .forEach(write -> checkNotVirtual(write.table().keyspace()));
                yield BatchPlan.planBatch(batch, schema, jsonColumns);
            }
            case Statement.Describe describe -> new DescribePlan(describe, systemTables);
            case WriteStatement write -> {
                checkNotVirtual(write.table().keyspace());
                WritePlan plan = WritePlanner.planWrite(write, schema, jsonColumns);
                yield write instanceof WriteStatement.Merge merge && merge.isChunk()
                        ? new ChunkPlan(plan, chunkStaging)
                        : plan;
            }
            case Statement.Use use -> planUse(use.keyspace(), schema);
            case SchemaStatement change -> {
                checkNotVirtual(change.keyspace());
                yield new SchemaPlan(change);
            }
            case RoleStatement roleStatement -> new RolePlan(roleStatement, hasher);
        };
    }

    private Plan planSelect(Statement.Select select, Schema schema) {
        if (select.readsChanges()) {
            if (virtualKeyspaces.contains(select.table().keyspace())) {
                throw QueryException.createInvalid("system table " + select.table() + " has no change stream");
            }
            Table table = SchemaLookup.getTable(schema, select.table());
            return table.isView()
                    ? new SubscriptionPlan(select, schema, table)
                    : new ChangesPlan(select, schema, table);
        }
        if (!virtualKeyspaces.contains(select.table().keyspace())) {
            return new SelectPlan(select, schema, SchemaLookup.getTable(schema, select.table()));
        }
        VirtualTable virtualTable = virtualTables.get(select.table());
        if (virtualTable == null) {
            throw QueryException.createInvalid("table " + select.table() + " does not exist");
        }
        return new SelectPlan(select, virtualTable);
    }

    private Plan planUse(String keyspace, Schema schema) {
        if (!virtualKeyspaces.contains(keyspace)) {
            SchemaLookup.checkKeyspaceExists(schema, keyspace);
        }
        return _ -> CompletableFuture.completedFuture(new QueryResult.SetKeyspace(keyspace));
    }

    private void checkNotVirtual(String keyspace) {
        if (virtualKeyspaces.contains(keyspace)) {
            throw new QueryException(QueryException.Kind.UNAUTHORIZED, "system keyspace " + keyspace + " is read-only");
        }
    }
}
