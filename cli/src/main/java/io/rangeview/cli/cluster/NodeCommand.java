package io.rangeview.cli.cluster;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.local.CompilerOptions;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.NodeCommandLine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/**
 * The node's heap size comes from its configuration, so it needs a new JVM. This command prints that JVM's command
 * line, one argument a line, and {@code bin/rangeview} replaces itself with it.
 */
@Command(name = "node", description = "Run one node in the foreground. SIGTERM or Ctrl-C stops it cleanly.")
public final class NodeCommand extends BaseCommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's YAML configuration.")
    Path configurationFile;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();

    @Override
    public Integer call() {
        // Exit code 2 tells a supervisor that a restart cannot help.
        parseOptions(() -> NodeCommandLine.buildCommand(
                        configurationFile, CompilerOptions.prependOptions(CpuList.UNPINNED, 1, jvmOptions)))
                .forEach(getOutput()::println);
        return ExitCode.OK;
    }
}
