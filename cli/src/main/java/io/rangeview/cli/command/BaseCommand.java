package io.rangeview.cli.command;

import io.rangeview.codec.Json;
import io.rangeview.server.config.ConfigurationException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Gives a command its output streams. Results go to standard output, and progress to standard error. */
public abstract class BaseCommand implements Callable<Integer> {
    @Spec
    CommandSpec specification;

    protected final PrintWriter getOutput() {
        return specification.commandLine().getOut();
    }

    protected final PrintWriter getErrorOutput() {
        return specification.commandLine().getErr();
    }

    protected final void printJson(Object value) {
        getOutput().println(new String(Json.encode(value), StandardCharsets.UTF_8));
    }

    protected final ParameterException createUsageError(String message) {
        return new ParameterException(specification.commandLine(), message);
    }

    protected final void checkOptionRange(String optionName, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw createUsageError(optionName + " must be from " + minimum + " to " + maximum + ", got " + value);
        }
    }

    /** Returns the value that {@code parser} builds from options, and reports its refusal as a usage error. */
    protected final <T> T parseOptions(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (ConfigurationException | IllegalArgumentException failure) {
            throw createUsageError(String.valueOf(failure.getMessage()));
        }
    }
}
