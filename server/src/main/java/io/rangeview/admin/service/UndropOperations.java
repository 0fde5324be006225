package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.UndropRequest;
import io.rangeview.admin.UndropResponse;
import io.rangeview.backup.TruncationBarrier;
import io.rangeview.backup.Undrop;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.node.NodeStatus;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Removals;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists, brings back and releases the rows of dropped and truncated tables. Instance methods block. */
record UndropOperations(AdministeredNode node, MetadataAccess metadataAccess) {
    static List<ClusterStatus.RetainedTable> listRetainedTables(Schema schema, Collection<NodeStatus> statuses) {
        List<ClusterStatus.RetainedTable> tables = new ArrayList<>();
        for (Removal removal : schema.removals()) {
            for (Table table : removal.listBaseTables()) {
                long diskBytes = statuses.stream()
                        .mapToLong(status -> status.retainedBytesByTableId().getOrDefault(table.id(), 0L))
                        .sum();
                tables.add(new ClusterStatus.RetainedTable(
                        table.getQualifiedName(), removal.cause().name(), removal.timeMillis(), diskBytes));
            }
        }
        return tables;
    }

    UndropResponse undropTables(UndropRequest request) {
        String table = request.table();
        if ((table == null) == (request.keyspace() == null)) {
            throw new AdminException(
                    HTTP_BAD_REQUEST, "the request body needs either the field table or the field keyspace");
        }
        BackupOperations.checkTargetTable(table, request.targetTable());
        var undrop = new Undrop(node.getDatabase(), MetadataAccess.ORIGIN.orElse(CommandOrigin.INTERNAL));
        Undrop.Result result = BackupOperations.awaitStep(
                table == null
                        ? undrop.undropKeyspace(requireNonNull(request.keyspace()))
                        : undrop.undropTable(table, requireNonNullElse(request.targetTable(), table)),
                "the schema change was not confirmed in time; " + request.describeUnknownOutcome());
        return new UndropResponse(
                result.tables(), listBuildJobIds(result.tables()), result.displacedTable(), result.renamedTypes());
    }

    UndropResponse releaseTables(UndropRequest request) {
        if (request.targetTable() != null) {
            throw new AdminException(HTTP_BAD_REQUEST, "a release does not take the field target_table");
        }
        List<Table> tables = metadataAccess.readLatest().schema().listRetainedTables().stream()
                .filter(table -> request.keyspace() == null || table.keyspace().equals(request.keyspace()))
                .filter(table ->
                        request.table() == null || table.getQualifiedName().equals(request.table()))
                .toList();
        String name = request.table() == null ? request.keyspace() : request.table();
        if (tables.isEmpty() && name != null) {
            throw new AdminException(HTTP_NOT_FOUND, "no dropped or truncated rows of " + name + " are retained");
        }
        BackupOperations.awaitStep(
                TruncationBarrier.awaitTruncations(node.getDatabase(), tables),
                "nothing was released, because a change stream does not show the TRUNCATE in every range yet");
        Set<Integer> tableIds = tables.stream().map(Table::id).collect(Collectors.toSet());
        BackupOperations.awaitStep(
                node.getDatabase()
                        .changeSchema(
                                schema -> Removals.releaseTables(schema, tableIds),
                                MetadataAccess.ORIGIN.orElse(CommandOrigin.INTERNAL)),
                "the schema change was not confirmed in time; it may still take effect");
        return new UndropResponse(
                tables.stream().map(Table::getQualifiedName).distinct().toList(), List.of(), null, List.of());
    }

    private List<Long> listBuildJobIds(List<String> tableNames) {
        ClusterMetadata metadata = metadataAccess.getLocalCopy();
        Set<Integer> viewIds = metadata.schema().tables().stream()
                .filter(table -> tableNames.contains(table.getQualifiedName()))
                .flatMap(table -> metadata.schema().getViewsOf(table.id()).stream())
                .map(Table::id)
                .collect(Collectors.toSet());
        return metadata.jobs().stream()
                .filter(job -> job.getKind() == JobKind.BUILD
                        && viewIds.contains(job.specification().viewId()))
                .map(Job::id)
                .toList();
    }
}
