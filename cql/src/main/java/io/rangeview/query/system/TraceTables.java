package io.rangeview.query.system;

import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.trace.Trace;
import io.rangeview.coordinator.trace.TraceStore;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.term.Timeuuids;
import io.rangeview.schema.Values;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The tables {@code system_traces.sessions} and {@code system_traces.events}. Any node answers for a trace of any other. */
record TraceTables(Database database, TraceStore traces) {
    private static final String KEYSPACE = "system_traces";
    private static final String ID_COLUMN = "session_id";
    private static final int TICKS_PER_MICRO = 10;
    private static final InetAddress UNKNOWN_ADDRESS = InetAddress.ofLiteral("0.0.0.0");

    List<VirtualTable> createTables() {
        return List.of(
                new SystemTableBuilder(KEYSPACE, "sessions")
                        .addPartitionKey("uuid", ID_COLUMN)
                        .addRegular("inet", "client", "coordinator")
                        .addRegular("text", "command", "request")
                        .addRegular("int", "duration")
                        .addRegular("map<text, text>", "parameters")
                        .addRegular("timestamp", "started_at")
                        .buildFetchedTable(equalities -> fetchRows(equalities, this::describeSession)),
                new SystemTableBuilder(KEYSPACE, "events")
                        .addPartitionKey("uuid", ID_COLUMN)
                        .addClustering("timeuuid", "event_id")
                        .addRegular("text", "activity", "thread")
                        .addRegular("inet", "source")
                        .addRegular("int", "source_elapsed")
                        .buildFetchedTable(equalities -> fetchRows(equalities, this::describeEvents)));
    }

    /** Only the client that requested a trace knows its id, so no role can list the statements of another. */
    private CompletableFuture<List<SystemRow>> fetchRows(
            Map<String, byte[]> equalities, Function<Trace, List<SystemRow>> converter) {
        byte[] id = equalities.get(ID_COLUMN);
        if (id == null || id.length == 0) {
            throw QueryException.createInvalid("a query on " + KEYSPACE + " must restrict " + ID_COLUMN + " by =");
        }
        return traces.fetchTrace(Values.decodeUuid(id))
                .thenApply(trace -> trace.map(converter).orElse(List.of()));
    }

    private List<SystemRow> describeSession(Trace trace) {
        return List.of(new SystemRow()
                .putUuid(ID_COLUMN, trace.id())
                .putAddress("client", InetAddress.ofLiteral(trace.clientAddress()))
                .putAddress("coordinator", listAddressesByNodeId().getOrDefault(trace.coordinatorId(), UNKNOWN_ADDRESS))
                .putText("command", "QUERY")
                .putText("request", "Execute CQL3 query")
                .putInt("duration", trace.durationMicros())
                .putTextMap("parameters", Map.of("query", trace.statement()))
                .putBytes("started_at", Values.encodeBigint(Timeuuids.getEpochMillis(trace.id()))));
    }

    private List<SystemRow> describeEvents(Trace trace) {
        Map<Long, InetAddress> addresses = listAddressesByNodeId();
        List<SystemRow> rows = new ArrayList<>();
        long ticks = trace.id().timestamp();
        for (Trace.Event event : trace.events()) {
            ticks = Math.max(ticks + 1, trace.id().timestamp() + (long) TICKS_PER_MICRO * event.elapsedMicros());
            rows.add(new SystemRow()
                    .putUuid(ID_COLUMN, trace.id())
                    .putUuid(
                            "event_id",
                            Timeuuids.createTimeuuid(ticks, trace.id().getLeastSignificantBits()))
                    .putText("activity", event.activity())
                    .putText("thread", "")
                    .putAddress("source", addresses.getOrDefault(event.nodeId(), UNKNOWN_ADDRESS))
                    .putInt("source_elapsed", event.elapsedMicros()));
        }
        return rows;
    }

    private Map<Long, InetAddress> listAddressesByNodeId() {
        Map<Long, InetAddress> addresses = new HashMap<>();
        for (AdvertisedNode node : AdvertisedNode.listNodes(database.getMetadata())) {
            node.members()
                    .forEach(member ->
                            addresses.put(member.getId(), node.cqlAddress().getAddress()));
        }
        return addresses;
    }
}
