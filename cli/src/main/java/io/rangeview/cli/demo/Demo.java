package io.rangeview.cli.demo;

import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.NiloWorkload;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeController;
import io.rangeview.cli.local.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;

/** Sets up the cluster and the client around a {@link DemoScenario}, and reports its outcome. */
public final class Demo {
    static final int NODE_COUNT = 6;

    /** Six nodes and the client stay below 6 GiB. */
    private static final String NODE_MEMORY = "768m";

    /** Below this, six optimizing compilers take more CPU time than their code saves in two minutes. */
    private static final int MIN_CPUS_FOR_OPTIMIZING_COMPILER = 12;

    private Demo() {}

    /** Returns only if every phase took place and the checker found no violation. */
    public static void runDemo(
            WorkloadOptions options,
            int writesPerSecond,
            AddressPrefix addressPrefix,
            boolean isDirectoryKept,
            PrintWriter output)
            throws IOException {
        output.println("Rangeview demo, seed " + options.seed());
        var report = new PhaseReport(output);
        try (var temporaryCluster = new TemporaryCluster(
                "demo", NODE_COUNT, addressPrefix, createLaunchOptions(), isDirectoryKept, output)) {
            try {
                runPhases(temporaryCluster, options, writesPerSecond, report, output);
            } catch (IOException | InterruptedException | RuntimeException failure) {
                if (temporaryCluster.isSignalReceived()) {
                    throw new DemoException("interrupted", failure);
                }
                report.printSummary();
                String hint = isDirectoryKept
                        ? "logs are in " + temporaryCluster.getDirectory()
                        : "repeat with --seed " + options.seed() + " --keep-directory for the logs";
                throw new DemoException(
                        "phase '%s' failed: %s (%s)"
                                .formatted(report.getPhaseName(), FailureMessages.describeFailure(failure), hint),
                        failure);
            }
        }
        report.printSummary();
        output.println("PASSED: no violation; the base table and all views equal the client's record.");
    }

    private static void runPhases(
            TemporaryCluster temporaryCluster,
            WorkloadOptions options,
            int writesPerSecond,
            PhaseReport report,
            PrintWriter output)
            throws IOException, InterruptedException {
        LocalCluster cluster = temporaryCluster.getCluster();
        report.beginPhase(
                "start",
                "six nodes in three racks, on " + cluster.readAddressPrefix() + ".1 to .6, in "
                        + temporaryCluster.getDirectory());
        var controller = new NodeController(cluster, output);
        List<LocalNode> nodes = controller.startCluster(DemoScenario.STEP_TIMEOUT);
        var connection = ConnectionOptions.of(
                nodes.stream().map(LocalNode::getCqlAddress).toList());
        try (Workload workload = NiloWorkload.connect(connection, options)) {
            report.endPhase();
            new DemoScenario(nodes, controller, workload, options, report, output).runPhases(writesPerSecond);
        }
    }

    private static LaunchOptions createLaunchOptions() {
        boolean hasFewCpus = Runtime.getRuntime().availableProcessors() < MIN_CPUS_FOR_OPTIMIZING_COMPILER;
        return new LaunchOptions(
                Map.of("memory", NODE_MEMORY, "fault_injection", "true"),
                hasFewCpus ? List.of("-XX:TieredStopAtLevel=1") : List.of(),
                CpuList.UNPINNED);
    }
}
