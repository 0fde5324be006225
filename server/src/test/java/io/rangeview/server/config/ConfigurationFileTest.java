package io.rangeview.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationFileTest {
    @TempDir
    Path directory;

    @Test
    void defaultsToLoopbackWithoutFaultInjection() throws IOException {
        NodeConfiguration configuration = readConfiguration("");
        assertThat(configuration.address().isLoopbackAddress()).isTrue();
        assertThat(configuration.requiresCredentials()).isFalse();
        assertThat(configuration.isFaultInjectionEnabled()).isFalse();
        assertThat(configuration.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(configuration.nodeDownTimeout()).isEqualTo(Duration.ofMinutes(5));
    }

    @Test
    void requiresCredentialsBeyondLoopback() throws IOException {
        assertThat(readConfiguration("address: 192.0.2.1").requiresCredentials())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"no", "on", "1.10", "010", "10_1", "2027-01-09"})
    void keepsTheTextOfAValueThatLooksLikeAnotherType(String text) throws IOException {
        NodeConfiguration configuration = readConfiguration("site: " + text + "\nrack: " + text);

        assertThat(List.of(configuration.site(), configuration.rack())).containsOnly(text);
    }

    @ParameterizedTest
    @CsvSource({"True, true", "yes, true", "on, true", "FALSE, false", "no, false", "off, false"})
    void acceptsEachSpellingOfABoolean(String text, boolean expectedValue) throws IOException {
        assertThat(readConfiguration("fault_injection: " + text).isFaultInjectionEnabled())
                .isEqualTo(expectedValue);
    }

    /** A file that is truncated and written in place is empty after a power loss. */
    @Test
    void replacesAnExistingFileWithoutTruncatingIt() throws IOException {
        Path file = Files.writeString(directory.resolve("node.yaml"), "memory: 1g");
        Path previousFile = Files.createLink(directory.resolve("previous.yaml"), file);

        ConfigurationFile.writeSettings(file, Map.of("memory", "2g"));

        assertThat(previousFile).hasContent("memory: 1g");
        assertThat(file).hasContent("memory: 2g");
    }

    @Test
    void readsWhatItWrote() {
        Path file = directory.resolve("node1/node.yaml");
        ConfigurationFile.writeSettings(
                file,
                Map.of(
                        "cluster_directory", "../cluster",
                        "internode_port", 7001,
                        "seeds", List.of("127.0.0.2", "127.0.0.3:7100", "::1", "[::1]:7200"),
                        "memory", "2GiB",
                        "request_timeout", "500ms"));

        NodeConfiguration configuration = ConfigurationFile.readConfiguration(file);

        assertThat(configuration.clusterDirectory()).isEqualTo(directory.resolve("cluster"));
        assertThat(configuration.memory().totalBytes()).isEqualTo(2L << 30);
        assertThat(configuration.requestTimeout()).isEqualTo(Duration.ofMillis(500));
        assertThat(configuration.seeds())
                .containsExactly(
                        new InetSocketAddress("127.0.0.2", 7001),
                        new InetSocketAddress("127.0.0.3", 7100),
                        new InetSocketAddress("::1", 7001),
                        new InetSocketAddress("::1", 7200));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            adress: 127.0.0.1                                | unknown key 'adress'
            {rack: a, rack: b}                               | line 1: found duplicate key rack
            address: 0.0.0.0                                 | address must name one network interface
            {address: 192.0.2.1, require_credentials: false} | require_credentials cannot be false
            {listen_address: 0.0.0.0, require_credentials: false} | address 0.0.0.0 is not a loopback address
            cql_port: 70000                                  | cql_port must be an integer from 1 to 65535
            cql_port: 7000                                   | must differ
            memory: 1024                                     | memory must be a size
            memory: 100m                                     | memory must be at least 512m
            node_down_timeout: 300                           | node_down_timeout must be a duration
            request_timeout: 0s                              | request_timeout must be positive
            seeds: 127.0.0.1                                 | seeds must be a list
            seeds: ['127.0.0.1:x']                           | the port of seed
            rack:                                            | rack must be a single non-empty value
            site: eu/west                                    | site must be 1 to 64 ASCII letters
            site: class                                      | other than 'class'
            fault_injection: 1                               | fault_injection must be true or false
            log_level: verbose                               | log_level must be one of
            data_directory: .                                | must be outside data_directory
            - rack                                           | expected lines of the form
            """)
    void namesTheCauseOfAnInvalidFileInOneLine(String content, String expectedMessage) {
        assertThatThrownBy(() -> readConfiguration(content))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("node.yaml", expectedMessage)
                .hasMessageNotContaining("\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"512m", "1g", "64g"})
    void leavesRoomForTheJvmInEveryMemoryBudget(String size) {
        MemoryBudget budget = MemoryBudget.parseSize(size);
        assertThat(List.of(budget.getHeapBytes(), budget.getDirectBytes(), budget.getStoreBytes()))
                .allMatch(byteCount -> byteCount >= 32 << 20);
        assertThat(budget.getHeapBytes() + budget.getDirectBytes() + budget.getStoreBytes())
                .isLessThan(budget.totalBytes() - (128 << 20));
        assertThat(budget.getJvmOptions()).contains("-Xmx" + Math.max(216, budget.getMaxHeapBytes() >> 20) + "m");
        assertThat(budget.getMallocTunables()).contains(size.equals("64g") ? "arena_max=4:" : "arena_max=1:");
    }

    private NodeConfiguration readConfiguration(String content) throws IOException {
        return ConfigurationFile.readConfiguration(Files.writeString(directory.resolve("node.yaml"), content));
    }
}
