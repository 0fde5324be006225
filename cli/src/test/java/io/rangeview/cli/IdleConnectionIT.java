package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Connections that send nothing, against limits that apply to a whole process. */
final class IdleConnectionIT {
    private static final int DESCRIPTOR_LIMIT = 512;
    private static final int READ_TIMEOUT_MILLIS = 60_000;
    private static final byte[] STARTUP_REQUEST =
            "\4\0\0\0\1\0\0\0\26\0\1\0\13CQL_VERSION\0\0053.0.0".getBytes(StandardCharsets.US_ASCII);

    private final List<Socket> sockets = new ArrayList<>();
    private ProcessCluster cluster;
    private LocalNode node;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("idle-connections", 1, 2);
        node = cluster.getNode(1);
    }

    @AfterEach
    void stopCluster() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        cluster.close();
    }

    @Test
    void adminPortAnswersAnotherClient() throws IOException {
        int port = node.readAdminPort();
        for (int index = 0; index < 300; index++) {
            sockets.add(new Socket(node.address(), port, InetAddress.ofLiteral(node.address()), 0));
        }

        assertThatCode(node.createAdminClient()::describeNode)
                .as("request beside idle connections")
                .doesNotThrowAnyException();
    }

    @Test
    void cqlConnectionsLeaveDescriptorsForFiles() throws Exception {
        cluster.stopNode(node);
        ProcessBuilder start = Launcher.buildCommand("cluster", "start", "--directory", cluster.getDirectory());
        start.command().addAll(0, List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
        Launcher.runProcess(start).assertSuccess();

        // The last descriptors stay free, so that every connection gets a response and the node keeps running.
        while (sockets.size() < DESCRIPTOR_LIMIT && countFreeDescriptors() > 16) {
            Socket socket = new Socket(node.address(), node.cqlPort());
            sockets.add(socket);
            socket.setSoTimeout(READ_TIMEOUT_MILLIS);
            socket.getOutputStream().write(STARTUP_REQUEST);
            socket.getInputStream().readNBytes(1);
        }

        assertThat(countFreeDescriptors()).as("free descriptors").isGreaterThan(64);
    }

    private long countFreeDescriptors() throws IOException {
        try (Stream<Path> descriptors =
                Files.list(Path.of("/proc/" + node.findProcess().orElseThrow().pid() + "/fd"))) {
            return DESCRIPTOR_LIMIT - descriptors.count();
        }
    }
}
