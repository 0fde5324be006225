package io.rangeview.cli.local;

import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.MemoryBudget;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the {@code java} command that runs a node from the same JDK and the same build as this process. */
public final class NodeCommandLine {
    private static final String MAIN_CLASS = "io.rangeview.server.NodeMain";

    private static final String TUNABLES_VARIABLE = "GLIBC_TUNABLES";

    private NodeCommandLine() {}

    /** Returns the command. {@code extraJvmOptions} follow those of the memory setting, and so override them. */
    public static List<String> buildCommand(Path configurationFile, List<String> extraJvmOptions) {
        MemoryBudget memory =
                ConfigurationFile.readConfiguration(configurationFile).memory();
        List<String> command = new ArrayList<>(List.of("/usr/bin/env", TUNABLES_VARIABLE + "=" + getTunables(memory)));
        command.addAll(getLocaleVariables());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(memory.getJvmOptions());
        command.addAll(ClassArchive.getJvmOptions(extraJvmOptions));
        command.addAll(extraJvmOptions);
        command.add("-Djava.library.path=" + getAbsolutePaths("java.library.path"));
        command.addAll(List.of("-cp", getAbsolutePaths("java.class.path"), MAIN_CLASS));
        command.add(configurationFile.toAbsolutePath().toString());
        return command;
    }

    /**
     * Java and RocksDB report a full disk or a missing file only through the text of {@code strerror}, so that must be
     * English. RocksDB parses the fractions of its options with {@code strtod}, which needs a decimal point.
     * {@code LC_ALL} would override these settings, and is kept only as the encoding of file names.
     */
    private static List<String> getLocaleVariables() {
        String overridingLocale = System.getenv().getOrDefault("LC_ALL", "");
        return overridingLocale.isEmpty()
                ? List.of("LC_MESSAGES=C", "LC_NUMERIC=C")
                : List.of("LC_MESSAGES=C", "LC_NUMERIC=C", "LC_ALL=", "LANG=C", "LC_CTYPE=" + overridingLocale);
    }

    /** The operator's tunables come last, and so take precedence. */
    private static String getTunables(MemoryBudget memory) {
        String inheritedTunables = System.getenv(TUNABLES_VARIABLE);
        return memory.getMallocTunables() + (inheritedTunables == null ? "" : ":" + inheritedTunables);
    }

    private static String getAbsolutePaths(String propertyName) {
        return Stream.of(System.getProperty(propertyName).split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
