package io.rangeview.cli.local;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * The class data sharing archive beside {@code rangeview.jar}, from which a node's JVM maps its classes instead of
 * loading and verifying them. A JVM ignores the archive of another JDK or build. See journal/design/footprint.md.
 */
public final class ClassArchive {
    private static final String FILE_NAME = "node.jsa";

    /** The JVM refuses to start with one of these options and an archive. */
    private static final List<String> CONFLICTING_OPTION_PREFIXES =
            List.of("-XX:AOT", "-XX:ArchiveClassesAtExit", "-XX:+RecordDynamicDumpInfo");

    private ClassArchive() {}

    public static Path getFile() {
        String firstEntry = System.getProperty("java.class.path").split(File.pathSeparator, 2)[0];
        return Path.of(firstEntry).toAbsolutePath().resolveSibling(FILE_NAME);
    }

    /** Returns the AOT cache, which also has method profiles, and takes precedence if it exists. */
    public static Path getAotCacheFile() {
        return getFile().resolveSibling("node.aot");
    }

    /** Returns the option that makes a JVM write its classes to {@code file} when it exits. */
    public static String getRecordingOption(Path file) {
        return "-XX:ArchiveClassesAtExit=" + file;
    }

    /** Returns the archive that the launcher gives to the JVM of a command. */
    public static Path getClientFile() {
        return getFile().resolveSibling("client.jsa");
    }

    /** Replaces {@code archiveFile} with {@code recordedFile}. A JVM never sees part of one, even after a power loss. */
    public static void publishArchive(Path recordedFile, Path archiveFile) throws IOException {
        try (FileChannel channel = FileChannel.open(recordedFile, StandardOpenOption.READ)) {
            channel.force(true);
        }
        Files.move(recordedFile, archiveFile, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the options that use the archive, if there is one and {@code extraJvmOptions} allow it. */
    static List<String> getJvmOptions(List<String> extraJvmOptions) {
        boolean hasConflict = extraJvmOptions.stream()
                .anyMatch(option -> CONFLICTING_OPTION_PREFIXES.stream().anyMatch(option::startsWith));
        if (!hasConflict && Files.isReadable(getAotCacheFile())) {
            return List.of("-XX:AOTCache=" + getAotCacheFile());
        }
        if (hasConflict || !Files.isReadable(getFile())) {
            return List.of();
        }
        // With --enable-native-access, JDK 25 logs three errors about the archive's module graph, and uses its classes.
        return List.of("-XX:SharedArchiveFile=" + getFile(), "-Xlog:cds=off");
    }
}
