package io.rangeview.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. A usage error exits 2, and any other failure exits 1 with one line on standard error. */
@Command(
        name = "rangeview",
        description = "A replicated table store whose secondary views stay exact through failures.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {})
public final class RangeviewCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    @Option(names = "--stack-trace", scope = ScopeType.INHERIT, description = "Print the stack trace of a failure.")
    boolean isStackTraceRequested;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        var command = new RangeviewCommand();
        return new CommandLine(command)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setParameterExceptionHandler(RangeviewCommand::handleUsageError)
                .setExecutionExceptionHandler(command::handleFailure);
    }

    private static int handleUsageError(ParameterException error, String[] arguments) {
        CommandLine commandLine = error.getCommandLine();
        String commandName = commandLine.getCommandSpec().qualifiedName();
        commandLine
                .getErr()
                .printf("%s: %s (see '%s --help')%n", commandName, FailureMessages.describeFailure(error), commandName);
        return ExitCode.USAGE;
    }

    private int handleFailure(Exception failure, CommandLine commandLine, ParseResult parseResult) {
        String commandName = commandLine.getCommandSpec().qualifiedName();
        commandLine.getErr().printf("%s: %s%n", commandName, FailureMessages.describeFailure(failure));
        if (isStackTraceRequested) {
            failure.printStackTrace(commandLine.getErr());
        }
        return ExitCode.SOFTWARE;
    }
}
