package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosIT {
    @TempDir
    Path directory;

    @Test
    void passesDamagedDiskAndWholeClusterCrash() throws Exception {
        CommandResult run = runChaos("--faults=corrupt-log,whole-cluster", "--during=build,repair")
                .assertSuccess();

        assertThat(run.output()).contains("has a new identity: true", "PASSED");
        CommandResult recheck = recheckHistory().assertSuccess();
        assertThat(recheck.output()).startsWith("2 rounds").containsPattern("P1 .* [1-9]\\d{3,} +\\| 0 ");
        assertThat(run.output()).contains(recheck.output());
    }

    @Test
    void rebuildsTheTableFromItsChangeStreamAfterAWipedDisk() throws Exception {
        CommandResult run = runChaos("--faults=empty-disk", "--during=traffic", "--change-stream")
                .assertSuccess();

        assertThat(run.output()).containsPattern("STREAM .*\\| +2 +\\| +0 ").contains("PASSED");
    }

    @Test
    void failsOnDriftThatIsNotRepaired() throws Exception {
        CommandResult run = runChaos("--faults=unrepaired-drift", "--during=traffic");

        run.assertFailure(1, "repeat with: rangeview chaos --seed 1 --rounds 1 --nodes 3");
        assertThat(directory.resolve("node1/node.log")).isNotEmptyFile();
        recheckHistory().assertFailure(1, "P3");
    }

    private CommandResult runChaos(String... options) throws IOException, InterruptedException {
        Stream<String> commonArguments = Stream.of(
                "chaos",
                "--seed=1",
                "--nodes=3",
                "--ranges=8",
                "--shards=2",
                "--rows=2000",
                "--rate=100",
                "--set=memory=512m",
                "--set=request_timeout=8s",
                "--directory=" + directory);
        return Launcher.runCommand(
                Stream.concat(commonArguments, Stream.of(options)).toArray());
    }

    private CommandResult recheckHistory() throws IOException, InterruptedException {
        return Launcher.runCommand("chaos", "--recheck", directory.resolve("history.gz"));
    }
}
