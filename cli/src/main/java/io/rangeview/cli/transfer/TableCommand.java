package io.rangeview.cli.transfer;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CqlConnectionArguments;
import io.rangeview.cli.command.QualifiedName;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that read or write a whole table share. */
abstract class TableCommand extends BaseCommand {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
    static final String PART_DESCRIPTION = "Only part I of N equal parts of the table, from 1, such as 3/16.";
    static final String NO_ROW_MARKERS_DESCRIPTION =
            "The application creates rows with UPDATE, not INSERT, so a row ends with its last value.";

    @Option(names = "--table", required = true, paramLabel = "KS.T", description = "The table.")
    QualifiedName tableName;

    @Option(
            names = "--retry-timeout",
            paramLabel = "SECONDS",
            defaultValue = "120",
            description = "Stop when one request has failed for this long (default: ${DEFAULT-VALUE}).")
    int retryTimeoutSeconds;

    @Mixin
    CqlConnectionArguments connection;

    final Duration getRetryTimeout() {
        checkOptionRange("--retry-timeout", retryTimeoutSeconds, 0, 86_400);
        return Duration.ofSeconds(retryTimeoutSeconds);
    }
}
