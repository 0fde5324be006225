package io.rangeview.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.Launcher;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.storage.log.SegmentedRaftLog;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.SchemaCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the fixtures of {@link StoredDataIT} hold the unfinished work that its tests rely on. */
final class StoredDataFixtureTest {
    private static final int NODE_COUNT = 3;
    private static final int RANGE_COUNT = 4;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"format-3", "format-4", "format-5", "format-6"})
    void latestWritesAreOnlyInTheLogs(String fixtureName) throws Exception {
        extractArchive(fixtureName);

        for (int node = 1; node <= NODE_COUNT; node++) {
            Path dataDirectory = getDataDirectory(node);
            assertThat(containsText(dataDirectory.resolve("base"), "bergen")).isTrue();
            assertThat(containsText(dataDirectory.resolve("base"), "unflushed")).isFalse();
            assertThat(containsText(dataDirectory.resolve("log"), "unflushed")).isTrue();
            assertThat(containsText(dataDirectory.resolve("log"), "missed")).isEqualTo(node != 3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = "format-4")
    void aMajorityHasLoggedABatchThatNoReplicaHasFinished(String fixtureName) throws Exception {
        extractArchive(fixtureName + "-interrupted");
        record BatchPosition(int range, long index) {}
        List<BatchPosition> loggedBatches = new ArrayList<>();
        Set<BatchPosition> finishedBatches = new HashSet<>();

        for (LoggedCommand logged : listLoggedCommands()) {
            if (logged.command() instanceof Command.LogBatch) {
                loggedBatches.add(new BatchPosition(logged.range(), logged.index()));
            } else if (logged.command() instanceof Command.FinishBatch finish) {
                finishedBatches.add(new BatchPosition(logged.range(), finish.batchIndex()));
            }
        }

        assertThat(loggedBatches)
                .anyMatch(batch -> Collections.frequency(loggedBatches, batch) > NODE_COUNT / 2
                        && !finishedBatches.contains(batch));
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-5", "format-6"})
    void aMajorityHasPreparedAPartThatNoReplicaHasFinished(String fixtureName) throws Exception {
        extractArchive(fixtureName + "-interrupted");
        List<PartId> preparedParts = new ArrayList<>();
        Set<PartId> finishedParts = new HashSet<>();

        for (LoggedCommand logged : listLoggedCommands()) {
            if (logged.command() instanceof Command.Transaction step) {
                switch (step.request()) {
                    case TransactionRequest.Prepare prepare -> preparedParts.add(prepare.partId());
                    case TransactionRequest.Commit commit -> finishedParts.add(commit.partId());
                    case TransactionRequest.Abort abort -> finishedParts.add(abort.partId());
                    default -> {}
                }
            }
        }

        assertThat(preparedParts)
                .anyMatch(part ->
                        Collections.frequency(preparedParts, part) > NODE_COUNT / 2 && !finishedParts.contains(part));
    }

    private record LoggedCommand(int range, long index, Command command) {}

    /** Returns each command once for each node that has logged it. */
    private List<LoggedCommand> listLoggedCommands() throws Exception {
        List<LoggedCommand> commands = new ArrayList<>();
        for (int node = 1; node <= NODE_COUNT; node++) {
            try (var log =
                    SegmentedRaftLog.open(getDataDirectory(node).resolve("log"), RaftLogOptions.forStoreMemory(0))) {
                for (int range = 0; range < RANGE_COUNT; range++) {
                    var group = log.getGroup(range);
                    for (Entry entry :
                            log.readEntries(range, group.baseIndex() + 1, group.lastIndex(), Integer.MAX_VALUE)) {
                        if (entry.type() == EntryType.COMMAND) {
                            commands.add(new LoggedCommand(
                                    range, entry.index(), Command.decode(entry.payload(), new SchemaCache())));
                        }
                    }
                }
            }
        }
        return commands;
    }

    private void extractArchive(String name) throws Exception {
        String archive = "src/test/resources/stored-data/" + name + ".tar.gz";
        Launcher.runProcess(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString()))
                .assertSuccess();
    }

    private Path getDataDirectory(int node) {
        return directory.resolve("node" + node).resolve("data");
    }

    private static boolean containsText(Path searchedDirectory, String text) throws IOException {
        try (Stream<Path> paths = Files.walk(searchedDirectory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
        }
        return false;
    }
}
