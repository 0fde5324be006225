package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.local.AddressPrefix;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** In the arguments, DIR stands for an empty directory and HOST for a loopback address on which nothing listens. */
class RangeviewCommandTest {
    private final String unusedAddress = AddressPrefix.findFreePrefix(1).getAddress(1);

    @TempDir
    Path directory;

    static Stream<String> listCommandNames() {
        return listCommandNames(RangeviewCommand.createCommandLine());
    }

    @ParameterizedTest
    @MethodSource("listCommandNames")
    void printsHelpForEveryCommand(String commandName) {
        CommandResult result = runCommand(commandName.substring("rangeview".length()) + " --help")
                .assertSuccess();
        assertThat(result.output()).startsWith("Usage: " + commandName + " ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                           | Missing required subcommand
            frobnicate                                                   | frobnicate
            cluster                                                      | Missing required subcommand
            cluster start --nodes 3                                      | --directory
            cluster start --directory DIR                                | --nodes is required
            cluster start --directory DIR --nodes 0                      | --nodes must be from 1 to 254, got 0
            cluster start --directory DIR --nodes 3 --node 1             | exclude each other
            cluster start --directory DIR --nodes 3 --ranges 48          | power of two
            cluster start --directory DIR --nodes 3 --memory 1           | memory must be a size
            cluster start --directory DIR --nodes 3 --set colour=red     | colour
            cluster start --directory DIR --nodes 3 --cpus 3-1           | must be ascending
            cluster start --directory DIR --nodes 3 --address-prefix 127 | 127.X.Y
            init --config DIR/node.yaml --shards 0                       | shard count
            node                                                         | --config
            node --config DIR/missing.yaml                               | does not exist
            import --host HOST --table k.t --resume -                    | --resume needs a file
            import --host HOST --table k.t --decimal-separator x -       | a point or a comma
            export --host HOST --table k.t --concurrency 0 DIR/t.csv     | --concurrency must be from 1
            export --host HOST --table k.t DIR/t.parquet                 | the extension .parquet names another format
            export --host HOST --table k.t --spreadsheet DIR/T.XLSX      | the extension .xlsx names another format
            export --host HOST --table k.t DIR/t.jsonl.gz                | export does not compress
            export --host HOST --table k.t --format csv DIR/t.csv.zst    | export does not compress
            export --host HOST --table k.t s3://lake/t.jsonl             | only backups support S3
            import --host HOST --table k.t https://lake/t.csv            | only backups support S3
            import --host HOST --table k.t --timestamp-format yyMMdd -   | the timestamp format must be
            status --host HOST --balanced                                | --balanced needs --wait-healthy
            help cluster begin                                           | unknown command
            status --host HOST --wait-healthy -1                         | --wait-healthy must be from 0
            status --host HOST --port 0                                  | --port must be from 1
            status --host HOST --password secret                         | --password
            status --host HOST --username ada                            | --trusted-certificate
            status --host HOST --username ada --no-tls                   | --no-tls
            shell --host HOST --username ada -e HELP                     | or --no-tls
            shell --host HOST --no-tls -e HELP                           | --no-tls needs --username
            shell --host HOST:9042 -e HELP                               | --port 9042
            stauts                                                       | similar: status
            repair --host HOST --ranges 5-2                              | must not be above the last
            repair --host HOST --view unqualified                        | KEYSPACE.NAME
            rebuild --host HOST                                          | --view
            jobs pause --host HOST                                       | JOB
            remove-node --host HOST                                      | ADDRESS
            recover-range --host HOST                                    | --ranges
            demo --rows 1                                                | --rows must be from
            debug inject-drift --data-directory DIR --table k.t --kind odd --rows 1   | --kind
            debug inject-drift --data-directory DIR --table k.t --kind stale --rows 0 | --rows must be from 1
            """)
    void exitsTwoWithOneLineOnUsageErrorAndWritesNoFile(String arguments, String expectedCause) {
        runCommand(arguments).assertFailure(2, expectedCause);
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status --host HOST                         | Connection refused
            status --host HOST --wait-healthy 0        | timed out after 0 s waiting until the cluster is healthy
            status --host HOST --cluster-directory DIR | wrote: no such file or directory
            repair --host HOST                         | Connection refused
            jobs --host HOST watch                     | Connection refused
            shell --host HOST -e HELP                  | Connection refused
            shell --host HOST -f DIR/missing.cql       | no such file or directory
            import --host HOST --table k.t DIR/t.csv   | no such file or directory
            export --host HOST --table k.t DIR/t.csv   | Connection refused
            cluster stop --directory DIR               | holds no local cluster
            cluster start --directory DIR --node 1     | holds no local cluster
            debug inject-drift --data-directory DIR --table k.t --kind stale --rows 1 | not the data directory of a node
            """)
    void exitsOneWithOneLineOnFailureAndWritesNoFile(String arguments, String expectedCause) {
        runCommand(arguments).assertFailure(1, expectedCause);
        assertThat(directory).isEmptyDirectory();
    }

    private CommandResult runCommand(String argumentLine) {
        String[] arguments = Arrays.stream(argumentLine.split(" "))
                .filter(argument -> !argument.isEmpty())
                .map(argument -> argument.replace("HOST", unusedAddress).replace("DIR", directory.toString()))
                .toArray(String[]::new);
        var output = new StringWriter();
        var errorOutput = new StringWriter();
        int exitCode = RangeviewCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments);
        return new CommandResult(exitCode, output.toString(), errorOutput.toString());
    }

    private static Stream<String> listCommandNames(CommandLine command) {
        return Stream.concat(
                Stream.of(command.getCommandSpec().qualifiedName()),
                command.getSubcommands().values().stream().flatMap(RangeviewCommandTest::listCommandNames));
    }
}
