package io.rangeview.cli.chaos;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Runs the operating system's tools for what the JDK cannot do. */
final class SystemCommands {
    private SystemCommands() {}

    /** Runs a command, and throws with its output unless it exits 0. */
    static void runCommand(Object... arguments) throws IOException, InterruptedException {
        List<String> command = Stream.of(arguments).map(String::valueOf).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("'" + String.join(" ", command) + "' failed: " + output.strip());
        }
    }

    /** Sends the signal with the name {@code signal}, such as {@code STOP}. The shell has {@code kill} built in. */
    static void sendSignal(String signal, ProcessHandle process) throws IOException, InterruptedException {
        runCommand("sh", "-c", "kill -s " + signal + " " + process.pid());
    }
}
