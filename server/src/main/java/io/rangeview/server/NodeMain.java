package io.rangeview.server;

import io.rangeview.runtime.HugePages;
import io.rangeview.runtime.OperatingSystem;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.NodeConfiguration;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.CompletableFuture;

/** The main class of a node process. Its only argument is the configuration file. SIGTERM stops the node cleanly. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        OperatingSystem.restrictNewFilesToOwner();
        // The JDK would hide a peer's new address for 30 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        try {
            if (arguments.length != 1) {
                throw new ConfigurationException("expected one argument, the configuration file");
            }
            // Reading the configuration initializes Netty, whose debug messages an unconfigured logger would print.
            NodeLogging logging = new NodeLogging();
            runProcess(ConfigurationFile.readConfiguration(Path.of(arguments[0])), logging);
        } catch (ConfigurationException exception) {
            System.err.println("rangeview: " + exception.getMessage());
            System.exit(NodeSupervisor.EXIT_INVALID_CONFIGURATION);
        }
    }

    private static void runProcess(NodeConfiguration configuration, NodeLogging logging) {
        System.setProperty("io.netty.leakDetection.level", "disabled");
        logging.setLevel(configuration.logLevel());
        if (configuration.memory().defersHugePages()) {
            HugePages.disableUntilProcessGrows();
        }
        NodeSupervisor supervisor = new NodeSupervisor(configuration);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> supervisor.reportFailure(failure));
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndHalt(supervisor, exitCode), "shutdown"));
        try {
            int result = supervisor.runNode();
            logging.flushAndStop();
            exitCode.complete(result);
        } finally {
            exitCode.complete(NodeSupervisor.EXIT_FAILURE);
            System.exit(exitCode.join());
        }
    }

    /** Halts with the node's exit code, because after a signal the JVM would exit with 128 plus its number. */
    private static void stopAndHalt(NodeSupervisor supervisor, CompletableFuture<Integer> exitCode) {
        supervisor.requestStop();
        Runtime.getRuntime().halt(exitCode.join());
    }
}
