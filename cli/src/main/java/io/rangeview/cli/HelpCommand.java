package io.rangeview.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Unlike picocli's own, it takes nested commands and inherits {@code --help}. */
@Command(name = "help", description = "Show the help of a command.")
final class HelpCommand implements Runnable {
    @Spec
    CommandSpec specification;

    @Parameters(paramLabel = "COMMAND", description = "A command and its subcommands, such as 'cluster start'.")
    List<String> commandNames = new ArrayList<>();

    @Override
    public void run() {
        CommandLine command = specification.root().commandLine();
        for (String name : commandNames) {
            CommandLine subcommand = command.getSubcommands().get(name);
            if (subcommand == null) {
                throw new ParameterException(command, "unknown command '" + name + "'");
            }
            command = subcommand;
        }
        command.usage(specification.commandLine().getOut());
    }
}
