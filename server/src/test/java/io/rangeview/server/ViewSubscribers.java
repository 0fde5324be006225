package io.rangeview.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Subscribers to the first partitions that a view has had, and the comparison of their copies with reads. */
final class ViewSubscribers {
    private static final int MAX_SUBSCRIBER_COUNT = 6;

    private final CqlSession session;
    private final String viewName;
    private final List<String> partitionKey;
    private final List<String> columnNames;
    private final int keySize;
    private final PreparedStatement subscription;
    private final PreparedStatement read;
    private final Map<List<ByteBuffer>, Subscriber> subscribersByPartition = new LinkedHashMap<>();

    ViewSubscribers(CqlSession session, String viewName) {
        List<Row> columns = session.execute(
                        "SELECT column_name, kind, position FROM system_schema.columns WHERE keyspace_name = ? AND table_name = ?",
                        session.getKeyspace().orElseThrow().asInternal(),
                        viewName)
                .all();
        this.session = session;
        this.viewName = viewName;
        this.partitionKey = listNames(columns, "partition_key");
        this.keySize = partitionKey.size() + listNames(columns, "clustering").size();
        this.columnNames = columns.stream().map(row -> row.getString(0)).toList();
        String restriction = partitionKey.stream().map(name -> name + " = ?").collect(joining(" AND "));
        this.subscription =
                session.prepare("SELECT * FROM changes(" + viewName + ") WHERE " + restriction + " AND cursor = ?");
        this.read = session.prepare(
                "SELECT " + String.join(", ", columnNames) + " FROM " + viewName + " WHERE " + restriction);
    }

    /** Call it while nothing changes. Completes with the number of compared rows. */
    CompletableFuture<Integer> compareCopies(String location) {
        for (Row row : session.execute(
                SimpleStatement.newInstance("SELECT " + String.join(", ", partitionKey) + " FROM " + viewName)
                        .setConsistencyLevel(ConsistencyLevel.SERIAL))) {
            if (subscribersByPartition.size() < MAX_SUBSCRIBER_COUNT) {
                subscribersByPartition.computeIfAbsent(listValues(row, 0, partitionKey.size()), Subscriber::new);
            }
        }
        return subscribersByPartition.values().stream()
                .map(subscriber -> CompletableFuture.supplyAsync(
                        () -> subscriber.compareCopy(location), Thread::startVirtualThread))
                .reduce(CompletableFuture.completedFuture(0), (left, right) -> left.thenCombine(right, Integer::sum));
    }

    /** Follows each known partition to an end, and returns the rows of all copies with their result columns. */
    List<Row> followCopies() {
        subscribersByPartition.values().forEach(Subscriber::followToEnd);
        return subscribersByPartition.values().stream()
                .flatMap(subscriber -> subscriber.rowsByKey.values().stream())
                .toList();
    }

    private final class Subscriber {
        private final List<ByteBuffer> partition;
        private final Map<List<ByteBuffer>, Row> rowsByKey = new HashMap<>();
        private String cursor = "snapshot";

        Subscriber(List<ByteBuffer> partition) {
            this.partition = partition;
        }

        int compareCopy(String location) {
            followToEnd();
            assertThat(rowsByKey.values().stream().map(row -> formatRow(row, true)))
                    .as("%s, subscription to %s", location, viewName)
                    .containsExactlyInAnyOrderElementsOf(session.execute(bindPartition(read))
                            .map(row -> formatRow(row, false))
                            .all());
            return rowsByKey.size();
        }

        void followToEnd() {
            for (String operation = ""; !operation.equals("end"); ) {
                BoundStatement query = bindPartition(subscription).setString(partition.size(), cursor);
                for (Row row : session.execute(query.setPageSize(rowsByKey.size() < 4 ? 3 : 100))) {
                    operation = row.getString("operation");
                    cursor = row.getString("cursor");
                    switch (operation) {
                        case "reset" -> rowsByKey.clear();
                        case "upsert" -> rowsByKey.put(listValues(row, 2, keySize), row);
                        case "delete" -> rowsByKey.remove(listValues(row, 2, keySize));
                        default -> assertThat(operation).isEqualTo("end");
                    }
                }
            }
        }

        private BoundStatement bindPartition(PreparedStatement statement) {
            BoundStatement bound = statement.bind().setConsistencyLevel(ConsistencyLevel.SERIAL);
            for (int index = 0; index < partition.size(); index++) {
                bound = bound.setBytesUnsafe(index, partition.get(index).duplicate());
            }
            return bound;
        }
    }

    /** Formats decoded values, because a key omits the null fields at the end of a tuple. */
    private String formatRow(Row row, boolean isChange) {
        List<String> values = new ArrayList<>();
        for (String name : columnNames) {
            String prefix = !isChange ? "" : row.getColumnDefinitions().contains("new_" + name) ? "new_" : "key_";
            int index = row.firstIndexOf(prefix + name);
            values.add(row.codecRegistry().codecFor(row.getType(index)).format(row.getObject(index)));
        }
        return String.join(" | ", values);
    }

    private static List<ByteBuffer> listValues(Row row, int startIndex, int count) {
        return IntStream.range(startIndex, startIndex + count)
                .mapToObj(row::getBytesUnsafe)
                .toList();
    }

    private static List<String> listNames(List<Row> columns, String kind) {
        return columns.stream()
                .filter(row -> kind.equals(row.getString("kind")))
                .sorted(Comparator.comparingInt(row -> row.getInt("position")))
                .map(row -> row.getString(0))
                .toList();
    }
}
