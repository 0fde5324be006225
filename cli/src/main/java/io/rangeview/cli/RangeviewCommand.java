package io.rangeview.cli;

import io.rangeview.cli.benchmark.BenchCommand;
import io.rangeview.cli.benchmark.BenchShapesCommand;
import io.rangeview.cli.changes.ChangesCommand;
import io.rangeview.cli.chaos.ChaosCommand;
import io.rangeview.cli.cluster.ArchiveClassesCommand;
import io.rangeview.cli.cluster.ClusterCommand;
import io.rangeview.cli.cluster.InitCommand;
import io.rangeview.cli.cluster.NodeCommand;
import io.rangeview.cli.command.QualifiedName;
import io.rangeview.cli.command.RangeInterval;
import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.credentials.CredentialsCommand;
import io.rangeview.cli.demo.DemoCommand;
import io.rangeview.cli.drill.DrillCommand;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.operations.BackupCommand;
import io.rangeview.cli.operations.CloneNodeCommand;
import io.rangeview.cli.operations.ConfirmDisksCommand;
import io.rangeview.cli.operations.ConfirmRolesCommand;
import io.rangeview.cli.operations.DebugCommand;
import io.rangeview.cli.operations.JobsCommand;
import io.rangeview.cli.operations.MoveNodeCommand;
import io.rangeview.cli.operations.RebuildCommand;
import io.rangeview.cli.operations.RecoverRangeCommand;
import io.rangeview.cli.operations.RemoveNodeCommand;
import io.rangeview.cli.operations.RepairCommand;
import io.rangeview.cli.operations.ReplicationCommand;
import io.rangeview.cli.operations.RestoreCommand;
import io.rangeview.cli.operations.StatusCommand;
import io.rangeview.cli.operations.UndropCommand;
import io.rangeview.cli.operations.UpgradeCommand;
import io.rangeview.cli.shell.ShellCommand;
import io.rangeview.cli.standby.FenceCommand;
import io.rangeview.cli.standby.StandbyCommand;
import io.rangeview.cli.transfer.CompareCommand;
import io.rangeview.cli.transfer.ExportCommand;
import io.rangeview.cli.transfer.ImportCommand;
import io.rangeview.cli.value.TimestampFormat;
import io.rangeview.server.BuildVersion;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. A usage error exits 2, and any other failure exits 1 with one line on standard error. */
@Command(
        name = "rangeview",
        description = "A replicated table store whose secondary views stay exact through failures.",
        scope = ScopeType.INHERIT,
        sortOptions = false,
        sortSynopsis = false)
public final class RangeviewCommand {
    private static final List<CommandGroup> COMMAND_GROUPS = List.of(
            new CommandGroup("Get started", DemoCommand.class, ClusterCommand.class, HelpCommand.class),
            new CommandGroup(
                    "Work with data",
                    ShellCommand.class,
                    ImportCommand.class,
                    ExportCommand.class,
                    ChangesCommand.class,
                    CompareCommand.class),
            new CommandGroup(
                    "Install",
                    InitCommand.class,
                    CredentialsCommand.class,
                    NodeCommand.class,
                    ArchiveClassesCommand.class),
            new CommandGroup(
                    "Operate",
                    StatusCommand.class,
                    JobsCommand.class,
                    RepairCommand.class,
                    RebuildCommand.class,
                    BackupCommand.class,
                    RestoreCommand.class,
                    UndropCommand.class,
                    StandbyCommand.class,
                    FenceCommand.class,
                    ReplicationCommand.class,
                    UpgradeCommand.class,
                    RemoveNodeCommand.class,
                    MoveNodeCommand.class,
                    CloneNodeCommand.class),
            new CommandGroup(
                    "Recover from a lost majority",
                    ConfirmDisksCommand.class,
                    RecoverRangeCommand.class,
                    ConfirmRolesCommand.class),
            new CommandGroup(
                    "Measure and test",
                    BenchCommand.class,
                    BenchShapesCommand.class,
                    ChaosCommand.class,
                    DrillCommand.class,
                    DebugCommand.class));

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version and exit.")
    boolean isVersionRequested;

    @Option(names = "--stack-trace", scope = ScopeType.INHERIT, description = "Print the stack trace of a failure.")
    boolean isStackTraceRequested;

    public static void main(String[] arguments) {
        System.getProperties().putIfAbsent("logback.configurationFile", "logback-cli.xml");
        // Unlike picocli's default, a writer that wraps System.out directly reports its errors.
        var output = new PrintWriter(System.out, true, System.out.charset());
        int exitCode = createCommandLine(arguments).setOut(output).execute(arguments);
        if (output.checkError() && exitCode == ExitCode.OK) {
            System.err.println("rangeview: " + FailureMessages.OUTPUT_FAILURE);
            exitCode = ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    static CommandLine createCommandLine(String... arguments) {
        var command = new RangeviewCommand();
        var commandLine = new CommandLine(command);
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        commandLine.getCommandSpec().version("rangeview " + BuildVersion.readVersion());
        commandLine.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
        commandLine
                .getHelpSectionMap()
                .put(
                        UsageMessageSpec.SECTION_KEY_COMMAND_LIST,
                        help -> COMMAND_GROUPS.stream()
                                .map(group -> group.renderHelp(help))
                                .collect(Collectors.joining()));
        return commandLine
                .registerConverter(AddressPrefix.class, createConverter(AddressPrefix::new))
                .registerConverter(TimestampFormat.class, createConverter(TimestampFormat::parseFormat))
                .registerConverter(CpuList.class, createConverter(CpuList::parseList))
                .registerConverter(QualifiedName.class, createConverter(QualifiedName::parseName))
                .registerConverter(RangeInterval.class, createConverter(RangeInterval::parseInterval))
                .registerConverter(TablePart.class, createConverter(TablePart::parsePart))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setParameterExceptionHandler(RangeviewCommand::handleUsageError)
                .setExecutionExceptionHandler(command::handleFailure);
    }

    /** Returns only the subcommand that {@code arguments} name, if that suffices. Reading the options of all slows every start. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> subcommands = COMMAND_GROUPS.stream()
                .flatMap(group -> group.commands().stream())
                .toList();
        for (Class<?> subcommand : subcommands) {
            String name = CommandGroup.getName(subcommand);
            if (arguments.length > 0 && arguments[0].equals(name) && subcommand != HelpCommand.class) {
                return List.of(subcommand);
            }
        }
        return subcommands;
    }

    private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException failure) {
                throw new TypeConversionException(failure.getMessage());
            }
        };
    }

    private static int handleUsageError(ParameterException error, String[] arguments) {
        CommandLine commandLine = error.getCommandLine();
        String commandName = commandLine.getCommandSpec().qualifiedName();
        String message = FailureMessages.describeFailure(error);
        if (error instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()) {
            message += "; similar: " + String.join(", ", unmatched.getSuggestions());
        }
        commandLine.getErr().printf("%s: %s (see '%s --help')%n", commandName, message, commandName);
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
