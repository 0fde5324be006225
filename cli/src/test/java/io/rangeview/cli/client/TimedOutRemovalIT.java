package io.rangeview.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.cli.client.RequestProxy.ProxiedRequest;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.client.OrderedSession;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy holds back a schema statement of an ordered session beyond its timeout. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimedOutRemovalIT {
    private ProcessCluster cluster;
    private RequestProxy proxy;
    private CqlSession session;

    @BeforeAll
    void startCluster() throws IOException, InterruptedException {
        cluster = ProcessCluster.startCluster("timed-out-removal", 1, 8);
        InetSocketAddress address = cluster.getNode(1).getCqlAddress();
        proxy = new RequestProxy(List.of(address));
        session = OrderedSession.wrapSession(CqlSession.builder()
                .addContactPoint(RequestProxy.translateAddress(address))
                .withLocalDatacenter("datacenter1")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withClass(DefaultDriverOption.ADDRESS_TRANSLATOR_CLASS, RequestProxy.Translator.class)
                        .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, ProcessCluster.TIMEOUT)
                        .build())
                .build());
    }

    @AfterAll
    void stopCluster() throws IOException {
        session.forceCloseAsync();
        proxy.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"k1, DROP TABLE k1.notes", "k2, DROP KEYSPACE k2", "k3, ALTER TABLE k3.notes DROP note"})
    void removalDoesNotFollowTheNextWrite(String keyspace, String removal) {
        createTable(keyspace);
        ProxiedRequest request = holdUntilTimeout(removal);

        session.execute("INSERT INTO " + keyspace + ".notes (id, note) VALUES (1, 'kept')");
        request.forwardRequest().join();

        assertThat(session.execute("SELECT note FROM " + keyspace + ".notes").all())
                .extracting(row -> row.getString(0))
                .containsExactly("kept");
        session.execute(removal);
    }

    @Test
    void onlyTheFirstWriteToTheAffectedKeyspaceNeedsTheMetadataGroup() {
        createTable("dropped");
        createTable("other");
        holdUntilTimeout("DROP KEYSPACE dropped");

        session.execute("INSERT INTO other.notes (id, note) VALUES (1, 'unrelated')");
        session.execute("INSERT INTO dropped.notes (id, note) VALUES (1, 'first')");
        session.execute("INSERT INTO dropped.notes (id, note) VALUES (1, 'second')");

        assertThat(List.of("unrelated", "first", "second"))
                .filteredOn(text ->
                        proxy.listRequests(text).getFirst().customPayload.containsKey("rangeview-fence"))
                .containsExactly("first");
    }

    private void createTable(String keyspace) {
        session.execute("CREATE KEYSPACE " + keyspace
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        session.execute("CREATE TABLE " + keyspace + ".notes (id int PRIMARY KEY, note text)");
    }

    private ProxiedRequest holdUntilTimeout(String query) {
        CompletableFuture<ProxiedRequest> request = proxy.holdRequest(query);
        assertThatThrownBy(
                        () -> session.execute(SimpleStatement.newInstance(query).setTimeout(Duration.ofSeconds(1))))
                .isInstanceOf(DriverTimeoutException.class);
        return request.join();
    }
}
