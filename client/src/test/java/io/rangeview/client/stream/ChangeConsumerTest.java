package io.rangeview.client.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.auth.AuthenticationException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.internal.core.cql.EmptyColumnDefinitions;
import com.datastax.oss.driver.internal.core.metadata.DefaultEndPoint;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class ChangeConsumerTest {
    /** Range b has applied two truncations as one. */
    private final Map<String, List<Row>> rowsByCursor = Map.of(
            "a0", List.of(createRow("truncate", "a1", 2), createRow("truncate", "a2", 3), createRow("end", "a3", 3)),
            "a1", List.of(createRow("truncate", "a2", 3), createRow("end", "a3", 3)),
            "b0", List.of(createRow("truncate", "b1", 3), createRow("end", "b2", 3)));

    /** A position before a truncation's record would expire with that record, although it has missed no change. */
    @Test
    void positionAfterATruncationHasPassedItsRecords() throws InterruptedException {
        ChangeConsumer consumer =
                new ChangeConsumer(this::readPage, () -> {}, new StreamPosition(1, List.of("a0", "b0")), Duration.ZERO);

        assertThat(consumer.pollChanges(Duration.ofMinutes(1))).hasSize(1);
        assertThat(consumer.getPosition().getCursors()).containsExactly("a1", "b0");
        assertThat(consumer.pollChanges(Duration.ofMinutes(1))).hasSize(1);
        assertThat(consumer.getPosition().getCursors()).containsExactly("a2", "b1");
    }

    @Test
    void aRefusedLoginEndsTheRetries() {
        var refusal = new AuthenticationException(
                new DefaultEndPoint(InetSocketAddress.createUnresolved("node", 9042)), "wrong password");
        ChangeConsumer consumer = createDisconnectedConsumer(refusal);

        assertThatThrownBy(() -> consumer.pollChanges(Duration.ofMinutes(1))).isSameAs(refusal);
    }

    @Test
    void theLoginIsCheckedOnEveryNodeInTurn() {
        List<InetSocketAddress> addresses = List.of(
                InetSocketAddress.createUnresolved("lost", 9042), InetSocketAddress.createUnresolved("live", 9042));
        Map<UUID, Node> nodes = addresses.stream()
                .collect(Collectors.toMap(
                        address -> UUID.randomUUID(),
                        address -> createFake(Node.class, (proxy, method, arguments) -> new DefaultEndPoint(address))));
        Metadata metadata = createFake(Metadata.class, (proxy, method, arguments) -> nodes);
        List<InetSocketAddress> checkedAddresses = new ArrayList<>();
        var check = new LoginCheck(createFake(CqlSession.class, (proxy, method, arguments) -> metadata), address -> {
            checkedAddresses.add(address);
            return createFake(CqlSession.class, (proxy, method, arguments) -> null);
        });

        check.run();
        check.run();

        assertThat(checkedAddresses).containsExactlyInAnyOrderElementsOf(addresses);
    }

    @Test
    void anOutageDoesNotEndTheRetries() throws InterruptedException {
        ChangeConsumer consumer = createDisconnectedConsumer(new NoNodeAvailableException());

        assertThat(consumer.pollChanges(Duration.ofMillis(100))).isEmpty();
    }

    private static ChangeConsumer createDisconnectedConsumer(RuntimeException connectionFailure) {
        return new ChangeConsumer(
                cursor -> CompletableFuture.failedFuture(new NoNodeAvailableException()),
                () -> {
                    throw connectionFailure;
                },
                new StreamPosition(1, List.of("a0")),
                Duration.ofDays(1));
    }

    private CompletableFuture<AsyncResultSet> readPage(String cursor) {
        return CompletableFuture.completedFuture(
                createFake(AsyncResultSet.class, (proxy, method, arguments) -> rowsByCursor.get(cursor)));
    }

    private static Row createRow(String operation, String cursor, long generation) {
        Map<Integer, Object> values = Map.of(
                ResultColumns.OPERATION, operation, ResultColumns.CURSOR, cursor, ResultColumns.GENERATION, generation);
        return createFake(Row.class, (proxy, method, arguments) -> {
            if (method.getName().equals("getColumnDefinitions")) {
                return EmptyColumnDefinitions.INSTANCE;
            }
            Object value = values.get(arguments[0]);
            return method.getName().equals("getBytesUnsafe") ? US_ASCII.encode(value.toString()) : value;
        });
    }

    private static <T> T createFake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
