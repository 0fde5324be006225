package io.rangeview.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster, and its directory:
 *
 * <pre>
 * rangeview.yaml  the configuration
 * data/           all state
 * node.log        standard output and standard error
 * pid             the process id of the latest start
 * </pre>
 *
 * <p>A process id is reused after its process exits, so the pid file counts only if that process's command line names
 * this directory.
 *
 * @param directory a real path, so that every caller derives the same command line marker
 */
public record LocalNode(int number, String address, int cqlPort, Path directory) {
    private static final int LOG_TAIL_BYTES = 64 * 1024;

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    public Path getLogFile() {
        return directory.resolve("node.log");
    }

    public InetSocketAddress getCqlAddress() {
        return new InetSocketAddress(address, cqlPort);
    }

    public int readAdminPort() {
        return ConfigurationFile.readConfiguration(getConfigurationFile()).adminPort();
    }

    public AdminClient createAdminClient() {
        NodeConfiguration configuration = ConfigurationFile.readConfiguration(getConfigurationFile());
        return new AdminClient(configuration.address().getHostAddress(), configuration.adminPort(), readCredentials());
    }

    /** Returns the superuser's credentials, or null if the node requires none. */
    public @Nullable ClientCredentials readCredentials() {
        NodeConfiguration configuration = ConfigurationFile.readConfiguration(getConfigurationFile());
        return configuration.requiresCredentials()
                ? new ClusterDirectory(configuration.clusterDirectory()).readClientCredentials()
                : null;
    }

    /** Returns this node's process, or empty if the node is not running. */
    public Optional<ProcessHandle> findProcess() throws IOException {
        long pid;
        try {
            pid = Long.parseLong(Files.readString(getPidFile()).strip());
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        }
        return ProcessHandle.of(pid)
                .filter(process -> process.info().commandLine().orElse("").contains(getMarkerOption() + " "));
    }

    public Path getConfigurationFile() {
        return directory.resolve("rangeview.yaml");
    }

    Path getPidFile() {
        return directory.resolve("pid");
    }

    /** Starts the process in its own session, so that neither Ctrl-C nor the end of the terminal reaches it. */
    Process startProcess(List<String> jvmOptions, List<Integer> cpuIndexes) throws IOException {
        List<String> command = new ArrayList<>(List.of(isOnPath("setsid") ? "setsid" : "nohup"));
        if (!cpuIndexes.isEmpty()) {
            String cpuList = cpuIndexes.stream().map(String::valueOf).collect(Collectors.joining(","));
            command.addAll(List.of("taskset", "--cpu-list", cpuList));
        }
        List<String> markedOptions = new ArrayList<>(List.of(getMarkerOption()));
        markedOptions.addAll(jvmOptions);
        command.addAll(NodeCommandLine.buildCommand(getConfigurationFile(), markedOptions));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
                .start();
        try {
            Files.writeString(getPidFile(), process.pid() + "\n");
        } catch (IOException exception) {
            process.destroyForcibly(); // Nothing could stop it without its pid file.
            throw exception;
        }
        return process;
    }

    /** Returns the last line of the log that is not part of a stack trace. */
    String readLastLogMessage() {
        try (InputStream input = Files.newInputStream(getLogFile())) {
            input.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !Character.isWhitespace(line.charAt(0)))
                    .reduce((_, laterLine) -> laterLine)
                    .orElse("the log is empty");
        } catch (IOException exception) {
            return "the log is unreadable: " + exception.getMessage();
        }
    }

    private String getMarkerOption() {
        return "-Drangeview.node=" + directory;
    }

    private static boolean isOnPath(String executableName) {
        String searchPath = Objects.requireNonNullElse(System.getenv("PATH"), "");
        return Stream.of(searchPath.split(File.pathSeparator))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, executableName)));
    }
}
