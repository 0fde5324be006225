package io.rangeview.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the packaged plugin in a real worker, between a node that requires credentials and a real broker. */
class ConnectorIT {
    private static final String ADDRESS_PREFIX =
            "127.201." + ProcessHandle.current().pid() % 256;
    private static final String HOST = ADDRESS_PREFIX + ".1";
    private static final String TRANSFORMS = "org.apache.kafka.connect.transforms.";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final ObjectMapper json = new ObjectMapper();

    @TempDir
    Path directory;

    @Test
    void deliversEachChangeOnceAcrossACrashOfTheWorkerAndARestartOfTheNode() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            kafka.startBroker();
            Process worker = kafka.startWorker(true);
            startCluster();
            executeCql("""
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TYPE k.address (city text, zip int);
                    CREATE TABLE k.t (id int PRIMARY KEY, status text, price decimal, due timestamp, photo blob,
                        stops list<frozen<address>>, sizes map<text, tinyint>, pair tuple<boolean, inet>) WITH cdc = true;
                    CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                    GRANT SELECT ON KEYSPACE k TO reader;
                    INSERT INTO k.t (id, status, price, due, photo, stops, sizes, pair)
                        VALUES (0, 'new', 1.50, 1000, 0x0102, [{city: 'Oslo'}], {'a': 1}, (true, '10.0.0.1'));""");
            createConnector(kafka, Map.of("exactly.once.support", "required"));
            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                ConsumerRecord<String, String> insert = readRecords(consumer, 1).getFirst();
                assertThat(insert.key()).isEqualTo("{\"id\":0}");
                assertThat(json.readTree(insert.value()).get("new")).isEqualTo(json.readTree("""
                        {"id": 0, "status": "new", "price": "1.50", "due": 1000, "photo": "AQI=", "sizes": {"a": 1},
                         "stops": [{"city": "Oslo", "zip": null}], "pair": {"field1": true, "field2": "10.0.0.1"}}"""));

                executeCql(formatUpdates("loaded"));
                assertThat(readOperations(consumer, 20)).containsOnly("insert");
                worker.destroyForcibly().waitFor();
                executeCql(formatUpdates("delivered") + "TRUNCATE k.t;");
                runRangeview("cluster", "stop", "--directory", getClusterDirectory());
                kafka.startWorker(true);
                runRangeview("cluster", "start", "--directory", getClusterDirectory());
                executeCql("INSERT INTO k.t (id) VALUES (1); DELETE FROM k.t WHERE id = 1;");

                List<String> operations = readOperations(consumer, 24);
                assertThat(operations.subList(0, 20)).containsOnly("update");
                assertThat(operations.subList(20, 24)).containsExactly("truncate", "insert", "delete", "tombstone");
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    /** Starts a task at the offset of each record in turn, as a worker does that has crashed after committing it. */
    @Test
    void aTombstoneFollowsEachDeleteAndExpiryAfterARestartAtAnyOffset() throws Exception {
        try {
            startCluster();
            executeCql("""
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE k.t (id int, stop int, PRIMARY KEY (id, stop)) WITH cdc = true;
                    CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                    GRANT SELECT ON KEYSPACE k TO reader;
                    INSERT INTO k.t (id, stop) VALUES (0, 1);
                    INSERT INTO k.t (id, stop) VALUES (0, 2);
                    DELETE FROM k.t WHERE id = 0;
                    TRUNCATE k.t;
                    INSERT INTO k.t (id, stop) VALUES (0, 3) USING TTL 1;""");

            List<SourceRecord> records = pollTask(Map.of(), null, 10);

            List<String> texts =
                    records.stream().map(ConnectorIT::describeRecord).toList();
            assertThat(texts)
                    .containsExactly(
                            "insert 1",
                            "insert 2",
                            "delete 1",
                            "tombstone 1",
                            "delete 2",
                            "tombstone 2",
                            "truncate",
                            "insert 3",
                            "expire 3",
                            "tombstone 3");
            List<Long> generations = records.stream()
                    .map(record ->
                            (Long) record.headers().lastWithName("generation").value())
                    .toList();
            assertThat(generations.subList(0, 6)).containsOnly(generations.getFirst());
            assertThat(generations.subList(6, 10))
                    .containsOnly(generations.getLast())
                    .allMatch(later -> later > generations.getFirst());
            assertThat(((Struct) records.get(6).value()).getInt64("generation")).isEqualTo(generations.getLast());
            for (int count = 1; count < records.size(); count++) {
                assertThat(pollTask(Map.of(), records.get(count - 1).sourceOffset(), records.size() - count))
                        .map(ConnectorIT::describeRecord)
                        .isEqualTo(texts.subList(count, texts.size()));
            }
            assertThat(pollTask(
                            Map.of("tombstones.on.delete", "false"),
                            records.get(2).sourceOffset(),
                            4))
                    .map(ConnectorIT::describeRecord)
                    .containsExactly("delete 2", "truncate", "insert 3", "expire 3");
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    private List<SourceRecord> pollTask(Map<String, String> furtherSettings, Map<String, ?> offset, int recordCount)
            throws InterruptedException {
        var offsetReader = (OffsetStorageReader) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {OffsetStorageReader.class},
                (proxy, method, arguments) -> offset);
        var configuration = new SourceConfiguration(createSettings(furtherSettings));
        List<SourceRecord> records = new ArrayList<>();
        try (CqlSession session = configuration.openSession()) {
            var source = new TableSource(session, "k.t", configuration, offsetReader);
            long startNanos = System.nanoTime();
            while (records.size() < recordCount && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
                source.pollRecords(Duration.ofMillis(100), records);
            }
        }
        return records;
    }

    private static String describeRecord(SourceRecord record) {
        return (record.value() instanceof Struct value ? value.getString("operation") : "tombstone")
                + (record.key() instanceof Struct key ? " " + key.get("stop") : "");
    }

    @Test
    void aRowWithAZeroLengthClusteringValueHasAnotherKeyThanTheStaticRow() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            kafka.startBroker();
            kafka.startWorker(false);
            startCluster();
            executeCql("""
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE k.t (id int, due timestamp, depot int STATIC, PRIMARY KEY (id, due)) WITH cdc = true;
                    CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                    GRANT SELECT ON KEYSPACE k TO reader;
                    INSERT INTO k.t (id, depot) VALUES (0, 7);
                    INSERT INTO k.t (id, due) VALUES (0, blobAsTimestamp(0x));
                    INSERT INTO k.t (id, due) VALUES (0, 0);""");
            createConnector(kafka, Map.of());

            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                assertThat(readRecords(consumer, 3))
                        .extracting(ConsumerRecord::key)
                        .containsExactly(
                                "{\"id\":0,\"due\":null}",
                                "{\"id\":0,\"due\":null,\"rangeview_zero_length\":[\"due\"]}",
                                "{\"id\":0,\"due\":0}");
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @Test
    void aRowKeepsItsKeyWhenAKeyColumnIsRenamed() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            startWithEmptyTable(kafka);
            String id = "50554d6e-29bb-11e5-b345-feff819cdc9f";
            executeCql("INSERT INTO k.t (id, status) VALUES (" + id + ", 'old')");
            createConnector(kafka, Map.of());

            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                String oldKey = readRecords(consumer, 1).get(0).key();
                executeCql("ALTER TABLE k.t RENAME id TO code; UPDATE k.t SET status = 'new' WHERE code = " + id);
                String newKey = readRecords(consumer, 1).get(0).key();

                assertThat(newKey).as("key after the rename").isEqualTo(oldKey);
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @Test
    void aRowKeepsItsKeyWhenItsColumnAndTypeAreAlteredWhileTheWorkerIsDown() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            kafka.startBroker();
            Process worker = kafka.startWorker(true);
            startCluster();
            executeCql("""
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TYPE k.code (a int);
                    CREATE TABLE k.t (id int, stop frozen<code>, v int, PRIMARY KEY (id, stop)) WITH cdc = true;
                    CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                    GRANT SELECT ON KEYSPACE k TO reader;
                    INSERT INTO k.t (id, stop) VALUES (0, {a: 1});""");
            createConnector(kafka, Map.of());
            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                String oldKey = readRecords(consumer, 1).getFirst().key();
                worker.destroyForcibly().waitFor();
                executeCql("""
                        ALTER TABLE k.t RENAME id TO shipment;
                        ALTER TYPE k.code ADD b int;
                        UPDATE k.t SET v = 1 WHERE shipment = 0 AND stop = {a: 1};
                        UPDATE k.t SET v = 1 WHERE shipment = 0 AND stop = {a: 1, b: 2};""");
                kafka.startWorker(true);

                assertThat(readRecords(consumer, 2))
                        .extracting(ConsumerRecord::key)
                        .containsExactly(oldKey, "{\"id\":0,\"stop\":{\"a\":1,\"b\":2}}");
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @Test
    @ExpectedFailure(message = "Compacted topic cannot accept message without key")
    void deliversATruncationToACompactedTopicWithStringKeys() throws Exception {
        assertTwoRecordsArrive(
                "INSERT INTO k.t (id) VALUES (now())",
                "TRUNCATE k.t",
                Map.of(
                        "key.converter", "org.apache.kafka.connect.storage.StringConverter",
                        "topic.creation.default.partitions", "1",
                        "topic.creation.default.replication.factor", "1",
                        "topic.creation.default.cleanup.policy", "compact"));
    }

    @Test
    @ExpectedFailure(message = "RecordTooLargeException")
    void deliversASmallUpdateOfARowOf600Kilobytes() throws Exception {
        String condition = " WHERE id = 50554d6e-29bb-11e5-b345-feff819cdc9f;";
        assertTwoRecordsArrive(
                "ALTER TABLE k.t ADD note text; UPDATE k.t SET note = '" + "x".repeat(600_000) + "'" + condition,
                "UPDATE k.t SET status = 'new'" + condition,
                Map.of());
    }

    /** Executes {@code secondStatement} after the record of {@code firstStatements} has arrived. */
    private void assertTwoRecordsArrive(String firstStatements, String secondStatement, Map<String, String> settings)
            throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            startWithEmptyTable(kafka);
            Path file = Files.writeString(directory.resolve("statements.cql"), firstStatements);
            runRangeview("shell", "--host", HOST, "--cluster-directory", getClusterDirectory(), "-f", file.toString());
            createConnector(kafka, settings);
            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                readRecords(consumer, 1);
                executeCql(secondStatement);

                long startNanos = System.nanoTime();
                while (consumer.poll(Duration.ofMillis(200)).isEmpty()) {
                    assertThat(readTaskFailure(kafka)).isEmpty();
                    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                            .as("wait for the second record")
                            .isLessThan(TIMEOUT);
                }
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @Test
    void aConnectorThatStartedAtLatestDeliversTheChangesOfItsDowntime() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            kafka.startBroker();
            Process worker = kafka.startWorker(false);
            startCluster();
            executeCql("""
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE k.t (id int PRIMARY KEY, status text) WITH cdc = true;
                    CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                    GRANT SELECT ON KEYSPACE k TO reader;
                    INSERT INTO k.t (id) VALUES (0);""");
            createConnector(kafka, Map.of("rangeview.start", "latest"));
            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                long startNanos = System.nanoTime();
                do {
                    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                            .as("wait for the first record")
                            .isLessThan(TIMEOUT);
                    executeCql("UPDATE k.t SET status = 'started' WHERE id = 0");
                } while (consumer.poll(Duration.ofSeconds(1)).isEmpty());
                worker.destroyForcibly().waitFor();
                executeCql("INSERT INTO k.t (id) VALUES (1)");
                kafka.startWorker(false);

                assertThat(readKeysUpTo(consumer, "{\"id\":1}")).contains("{\"id\":1}");
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @Test
    void repeatsNoChangeOfAPageWhoseLastRecordATransformationDrops() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            kafka.startBroker();
            Process worker = kafka.startWorker(true);
            startCluster();
            executeCql("""
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                    CREATE TABLE k.t (id int, stop int, PRIMARY KEY (id, stop)) WITH cdc = true;
                    CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                    GRANT SELECT ON KEYSPACE k TO reader;
                    INSERT INTO k.t (id, stop) VALUES (0, 1);
                    INSERT INTO k.t (id, stop) VALUES (0, 2);
                    DELETE FROM k.t WHERE id = 0 AND stop = 1;""");
            createConnector(
                    kafka,
                    Map.of(
                            "transforms", "unwrap,drop",
                            "transforms.unwrap.type", "org.apache.kafka.connect.transforms.ExtractField$Value",
                            "transforms.unwrap.field", "new",
                            "transforms.drop.type", "org.apache.kafka.connect.transforms.Filter",
                            "transforms.drop.predicate", "tombstone",
                            "predicates", "tombstone",
                            "predicates.tombstone.type",
                                    "org.apache.kafka.connect.transforms.predicates.RecordIsTombstone"));
            try (var consumer = openConsumer(kafka, "rangeview.k.t")) {
                readRecords(consumer, 2);
                worker.destroyForcibly().waitFor();
                executeCql("INSERT INTO k.t (id, stop) VALUES (0, 3)");
                kafka.startWorker(true);

                String newKey = "{\"id\":0,\"stop\":3}";
                assertThat(readKeysUpTo(consumer, newKey)).containsExactly(newKey);
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"earliest", "latest"})
    void transformationsOfChangesRouteOnlyChangesToTheirTopic(String start) throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            startWithEmptyTable(kafka);
            createConnector(
                    kafka,
                    Map.ofEntries(
                            Map.entry("rangeview.start", start),
                            Map.entry("transforms", "header,unwrap,drop,rekey,route"),
                            Map.entry("transforms.header.type", TRANSFORMS + "HeaderFrom$Value"),
                            Map.entry("transforms.header.fields", "operation"),
                            Map.entry("transforms.header.headers", "operation"),
                            Map.entry("transforms.header.operation", "copy"),
                            Map.entry("transforms.unwrap.type", TRANSFORMS + "ExtractField$Value"),
                            Map.entry("transforms.unwrap.field", "new"),
                            Map.entry("transforms.drop.type", TRANSFORMS + "Filter"),
                            Map.entry("transforms.drop.predicate", "tombstone"),
                            Map.entry("transforms.rekey.type", TRANSFORMS + "ValueToKey"),
                            Map.entry("transforms.rekey.fields", "status"),
                            Map.entry("transforms.route.type", TRANSFORMS + "RegexRouter"),
                            Map.entry("transforms.route.regex", ".*"),
                            Map.entry("transforms.route.replacement", "routed"),
                            Map.entry("predicates", "tombstone"),
                            Map.entry("predicates.tombstone.type", TRANSFORMS + "predicates.RecordIsTombstone")));
            try (var consumer = openConsumer(kafka, "routed")) {
                List<String> keys = new ArrayList<>();
                long startNanos = System.nanoTime();
                while (keys.isEmpty() && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
                    assertThat(readTaskFailure(kafka)).isEmpty();
                    executeCql("INSERT INTO k.t (id, status) VALUES (now(), 'new')");
                    consumer.poll(Duration.ofSeconds(1)).forEach(record -> keys.add(record.key()));
                }

                assertThat(keys).containsOnly("{\"status\":\"new\"}");
            }
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    @Test
    void aDroppedStartRecordFailsTheTask() throws Exception {
        try (var kafka = new KafkaProcesses(directory, HOST)) {
            startWithEmptyTable(kafka);
            createConnector(
                    kafka,
                    Map.of(
                            "rangeview.start",
                            "latest",
                            "transforms",
                            "drop",
                            "transforms.drop.type",
                            TRANSFORMS + "Filter"));
            String failure = "";
            for (long startNanos = System.nanoTime();
                    failure.isEmpty() && System.nanoTime() - startNanos < TIMEOUT.toNanos();
                    Thread.sleep(200)) {
                failure = readTaskFailure(kafka);
            }

            assertThat(failure).contains("dropped the start record of k.t", "rangeview.start-positions");
        } finally {
            runRangeview("cluster", "stop", "--directory", getClusterDirectory());
        }
    }

    private void startWithEmptyTable(KafkaProcesses kafka) throws Exception {
        kafka.startBroker();
        kafka.startWorker(true);
        startCluster();
        executeCql("""
                CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
                CREATE TABLE k.t (id timeuuid PRIMARY KEY, status text) WITH cdc = true;
                CREATE ROLE reader WITH PASSWORD = 'connector-password' AND LOGIN = true;
                GRANT SELECT ON KEYSPACE k TO reader;""");
    }

    /** Returns the stack trace of the task, or an empty string unless it has failed. */
    private String readTaskFailure(KafkaProcesses kafka) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(kafka.getWorkerUri().resolve("/connectors/changes/status"))
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            String status =
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body();
            return json.readTree(status).at("/tasks/0/trace").asText();
        }
    }

    private static List<String> readKeysUpTo(KafkaConsumer<String, String> consumer, String lastKey) {
        List<String> keys = new ArrayList<>();
        long startNanos = System.nanoTime();
        while (!keys.contains(lastKey) && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> keys.add(record.key()));
        }
        return keys;
    }

    private void startCluster() throws Exception {
        runRangeview(
                "cluster",
                "start",
                "--directory",
                getClusterDirectory(),
                "--nodes=1",
                "--ranges=8",
                "--memory=512m",
                "--address-prefix",
                ADDRESS_PREFIX,
                "--set=require_credentials=true");
    }

    private static String formatUpdates(String status) {
        return IntStream.rangeClosed(1, 20)
                .mapToObj(id -> "UPDATE k.t SET status = '" + status + "' WHERE id = " + id + ";")
                .collect(Collectors.joining());
    }

    private Map<String, String> createSettings(Map<String, String> furtherSettings) {
        Map<String, String> settings = new HashMap<>(Map.of(
                "connector.class",
                RangeviewSourceConnector.class.getName(),
                "rangeview.contact.points",
                HOST,
                "rangeview.tables",
                "k.t",
                "rangeview.username",
                "reader",
                "rangeview.password",
                "connector-password",
                "rangeview.trusted.certificate",
                getClusterDirectory() + "/cluster/ca.crt"));
        settings.putAll(furtherSettings);
        return settings;
    }

    private void createConnector(KafkaProcesses kafka, Map<String, String> furtherSettings) throws Exception {
        String configuration = json.writeValueAsString(createSettings(furtherSettings));
        HttpRequest request = HttpRequest.newBuilder(kafka.getWorkerUri().resolve("/connectors/changes/config"))
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(configuration))
                .build();
        String lastFailure = "";
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (long startNanos = System.nanoTime();
                    System.nanoTime() - startNanos < TIMEOUT.toNanos();
                    Thread.sleep(200)) {
                try {
                    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
                    if (response.statusCode() / 100 == 2) {
                        return;
                    }
                    lastFailure = response.body();
                } catch (IOException failure) {
                    lastFailure = failure.toString();
                }
            }
        }
        throw new AssertionError("the worker did not accept the connector: " + lastFailure);
    }

    private static KafkaConsumer<String, String> openConsumer(KafkaProcesses kafka, String topic) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                kafka.getBrokerAddress(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false);
        var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        return consumer;
    }

    private static List<ConsumerRecord<String, String>> readRecords(
            KafkaConsumer<String, String> consumer, int expectedCount) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        long startNanos = System.nanoTime();
        while (records.size() < expectedCount && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            consumer.poll(Duration.ofMillis(200)).forEach(records::add);
        }
        assertThat(records).hasSize(expectedCount);
        return records;
    }

    private List<String> readOperations(KafkaConsumer<String, String> consumer, int expectedCount) throws IOException {
        List<String> operations = new ArrayList<>();
        for (ConsumerRecord<String, String> record : readRecords(consumer, expectedCount)) {
            operations.add(
                    record.value() == null
                            ? "tombstone"
                            : json.readTree(record.value()).get("operation").asText());
        }
        return operations;
    }

    private String getClusterDirectory() {
        return directory.resolve("cluster").toString();
    }

    private void executeCql(String statements) throws Exception {
        runRangeview("shell", "--host", HOST, "--cluster-directory", getClusterDirectory(), "-e", statements);
    }

    private void runRangeview(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("rangeview.launcher")));
        command.addAll(List.of(arguments));
        Path outputFile = directory.resolve("command.log");
        int exitCode = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start()
                .waitFor();
        assertThat(exitCode).as(Files.readString(outputFile)).isZero();
    }
}
