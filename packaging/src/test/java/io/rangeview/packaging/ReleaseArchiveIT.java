package io.rangeview.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.server.config.ConfigurationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the release archive outside the checkout, and follows {@code examples/README.md} there. */
class ReleaseArchiveIT {
    private static final Path ARCHIVE = Path.of(System.getProperty("rangeview.archive"));

    /** Debian installs the driver for this interpreter. */
    private static final String PYTHON = "/usr/bin/python3";

    @TempDir
    static Path directory;

    @BeforeAll
    static void unpackArchive() throws Exception {
        runScript("tar --extract --strip-components=1 --file '" + ARCHIVE + "'");
    }

    @Test
    void containsTheClientJarAndTheKafkaConnector() throws Exception {
        assertThat(runScript("\"$JAVA_HOME/bin/jar\" --list --file distribution/client/rangeview-client-*.jar"))
                .contains("OrderedSession.class");
        assertThat(runScript("\"$JAVA_HOME/bin/jar\" --list --file distribution/kafka/rangeview-kafka-*-plugin.zip"))
                .contains("/rangeview-kafka-", "/rangeview-client-", "/java-driver-core-");
    }

    @Test
    void runsTheExamplesInTheCLocale() throws Exception {

        assertThat(runScript("bin/rangeview --version")).startsWith("rangeview 0.");
        assertThat(ConfigurationFile.readConfiguration(directory.resolve("packaging/rangeview.yaml"))
                        .requiresCredentials())
                .isTrue();
        AddressPrefix prefix = AddressPrefix.findFreePrefix(1);
        String address = prefix.getAddress(1);
        try {
            runScript("bin/rangeview cluster start --directory cluster --nodes 1 --ranges 4 --memory 512m"
                    + " --set request_timeout=8s --address-prefix " + prefix.text());
            runScript("bin/rangeview shell -f examples/schema.cql --host " + address
                    + " -e \"INSERT INTO dispatch.shipments (id, driver, depot) VALUES (5, 'ana', 'Malmö')\"");
            runScript("bin/rangeview import --table dispatch.shipments examples/shipments.csv --host " + address);
            runScript(
                    "bin/rangeview shell -e \"CONSISTENCY SERIAL; SELECT * FROM dispatch.shipments_by_driver\" --host "
                            + address);

            assertThat(runScript(
                                    "\"$JAVA_HOME/bin/java\" -Dstdout.encoding=UTF-8 -cp 'distribution/lib/*:distribution/client/*'"
                                            + " -Dlogback.configurationFile=examples/logback.xml examples/Dispatcher.java ana ben "
                                            + address)
                            .lines())
                    .containsExactly(
                            "shipment 1 moved",
                            "shipment 2 moved",
                            "shipment 5 moved",
                            "ben: shipment 1 from north",
                            "ben: shipment 2 from south",
                            "ben: shipment 3 from north",
                            "ben: shipment 5 from Malmö");

            assumeTrue(
                    runScript(PYTHON + " -c 'import cassandra' || echo missing").isEmpty(),
                    "python3-cassandra is not installed");
            assertThat(runScript(PYTHON + " examples/dispatcher.py ben cai " + address))
                    .contains("shipment 3 moved", "cai: shipment 2 from south");

            assumeTrue(runScript("command -v npm > /dev/null || echo missing").isEmpty(), "npm is not installed");
            assertThat(runScript(
                            "npm install --no-save --ignore-scripts --no-audit --no-fund --prefix examples cassandra-driver@4.10.0"
                                    + " && node examples/dispatcher.js cai dan " + address))
                    .contains("shipment 3 moved", "dan: shipment 2 from south");
        } finally {
            if (LocalCluster.containsCluster(directory.resolve("cluster"))) {
                LocalCluster.openCluster(directory.resolve("cluster")).deleteCluster();
            }
        }
    }

    /** The script goes through a file, because this JVM's locale may not encode it as an argument. */
    private static String runScript(String script) throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("script.sh"), script);
        Path errorFile = directory.resolve("script.stderr");
        Path outputFile = directory.resolve("script.stdout");
        ProcessBuilder builder = new ProcessBuilder("sh", file.toString())
                .directory(directory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("RANGEVIEW_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("LC_ALL", "C");
        Process process = builder.start();
        try {
            assertThat(process.waitFor(Duration.ofMinutes(5)))
                    .as("%s has ended", script)
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        assertThat(process.exitValue())
                .as("exit code of %s: %s", script, Files.readString(errorFile))
                .isZero();
        return Files.readString(outputFile);
    }
}
