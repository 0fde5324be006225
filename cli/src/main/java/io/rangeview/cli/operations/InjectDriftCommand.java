package io.rangeview.cli.operations;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.QualifiedName;
import io.rangeview.cli.local.StoppedNode;
import io.rangeview.repair.DriftKind;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "inject-drift",
        description = {
            "Damage a stopped node's base or view rows without touching its cursors or digests, for repair drills.",
            "After its restart the node gives wrong answers until a repair finishes."
        })
final class InjectDriftCommand extends BaseCommand {
    @Option(names = "--data-directory", required = true, paramLabel = "DIR", description = "The node's data directory.")
    Path dataDirectory;

    @Option(names = "--table", required = true, paramLabel = "KS.T", description = "A base table or a view.")
    QualifiedName table;

    @Option(names = "--kind", required = true, paramLabel = "KIND", description = "missing, extra or stale.")
    DriftKind kind;

    @Option(names = "--rows", required = true, paramLabel = "N", description = "How many rows to damage.")
    int rowCount;

    @Override
    public Integer call() {
        checkOptionRange("--rows", rowCount, 1, Integer.MAX_VALUE);
        int damagedCount;
        try (StoppedNode node = StoppedNode.openDirectory(dataDirectory)) {
            damagedCount = node.injectDrift(table.keyspace(), table.name(), kind, rowCount)
                    .size();
        }
        if (damagedCount == 0) {
            throw new CommandException(dataDirectory + " holds no row of " + table + " that can be damaged");
        }
        getOutput().println("Damaged " + damagedCount + " rows of " + table + ".");
        return ExitCode.OK;
    }
}
