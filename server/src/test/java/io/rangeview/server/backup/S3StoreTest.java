package io.rangeview.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.backup.format.BackupException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs against {@code rclone serve s3}, which checks signatures. It is skipped unless rclone 1.65 or later is on the path. */
class S3StoreTest {
    private static final String SERVER_ADDRESS = "127.0.14.200";
    private static final String SECRET_KEY = "test-secret-key";
    private static final String LOCATION = "s3://bucket/week 1";
    /** More than one page of a listing. */
    private static final int LISTED_FILE_COUNT = 1100;

    @TempDir
    static Path directory;

    private static Process server;
    private static Map<String, String> environment;

    @BeforeAll
    static void startServer() throws Exception {
        assumeTrue(isServerInstalled(), "rclone serve s3 is not installed");
        Path listedDirectory = Files.createDirectories(directory.resolve("bucket/week 1/data/1"));
        for (int index = 0; index < LISTED_FILE_COUNT; index++) {
            Files.write(listedDirectory.resolve("file" + index), new byte[7]);
        }
        server = new ProcessBuilder(
                        "rclone",
                        "serve",
                        "s3",
                        "--config=",
                        "--addr=" + SERVER_ADDRESS + ":0",
                        "--auth-key=test-key," + SECRET_KEY,
                        directory.toString())
                .start();
        BufferedReader log = server.errorReader();
        Pattern endpointPattern = Pattern.compile("http://" + Pattern.quote(SERVER_ADDRESS) + ":\\d+");
        String endpoint = log.lines()
                .flatMap(line -> endpointPattern.matcher(line).results())
                .map(MatchResult::group)
                .findFirst()
                .orElseThrow();
        environment = Map.of(
                "AWS_ENDPOINT_URL",
                endpoint,
                "AWS_REGION",
                "test",
                "AWS_ACCESS_KEY_ID",
                "test-key",
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY);
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        if (server != null) {
            server.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {LOCATION, "s3://bucket"})
    void replacesAndReadsFile(String location) {
        var storage = new LocationStorage(environment);
        byte[] content = new byte[3 << 20];
        new Random(1).nextBytes(content);

        storage.writeFile(location, "data/10/file", new byte[1]).join();
        storage.writeFile(location, "data/10/file", content).join();

        assertThat(storage.readFile(location, "data/10/file").join()).isEqualTo(content);
    }

    @Test
    void listsAllPagesOfOneDirectory() {
        var storage = new LocationStorage(environment);
        storage.writeFile(LOCATION, "data/11/file", new byte[1]).join();
        storage.writeFile(LOCATION, "backups/nested/file", new byte[1]).join();

        assertThat(storage.listFiles(LOCATION, "data/1").join())
                .hasSize(LISTED_FILE_COUNT)
                .containsEntry("data/1/file0", 7L);
        assertThat(storage.listFiles(LOCATION, "backups").join()).isEmpty();
    }

    @Test
    void reportsPrefixThatTheStoreNormalizes() {
        assertThat(getFailure(new LocationStorage(environment).listFiles(LOCATION + "/", "data/1")))
                .hasMessageContaining("repeated slashes");
    }

    @Test
    void reportsMissingObjectAsIncompleteBackup() {
        BackupException failure = getFailure(new LocationStorage(environment).readFile(LOCATION, "absent"));

        assertThat(failure.getKind()).isEqualTo(BackupException.Kind.INVALID);
        assertThat(failure).hasMessageContaining("incomplete");
    }

    @Test
    void deletesObjectAndAcceptsRepetition() {
        var storage = new LocationStorage(environment);
        storage.writeFile(LOCATION, "pruned/old", new byte[1]).join();
        storage.writeFile(LOCATION, "pruned/new", new byte[1]).join();

        storage.deleteFile(LOCATION, "pruned/old").join();
        storage.deleteFile(LOCATION, "pruned/old").join();

        assertThat(storage.listFiles(LOCATION, "pruned").join()).containsOnlyKeys("pruned/new");
    }

    @Test
    void reportsMissingBucket() {
        assertThat(getFailure(new LocationStorage(environment).listFiles("s3://absent", "backups")))
                .hasMessageContaining("NoSuchBucket");
    }

    @Test
    void reportsWrongSecretKeyWithoutQuotingIt() {
        assertThat(listWithVariable("AWS_SECRET_ACCESS_KEY", "wrong-secret"))
                .hasMessageContaining("SignatureDoesNotMatch")
                .hasMessageNotContaining("wrong-secret");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"})
    void namesMissingVariable(String name) {
        assertThat(listWithVariable(name, "")).hasMessageContaining("needs " + name);
    }

    @Test
    void refusesEndpointWithCredentials() {
        String endpoint = environment.get("AWS_ENDPOINT_URL").replace("//", "//user:password@");

        assertThat(listWithVariable("AWS_ENDPOINT_URL", endpoint))
                .hasMessageContaining("without credentials")
                .hasMessageNotContaining("password");
    }

    private static BackupException listWithVariable(String name, String value) {
        Map<String, String> changedEnvironment = new HashMap<>(environment);
        changedEnvironment.put(name, value);
        return getFailure(new LocationStorage(changedEnvironment).listFiles(LOCATION, "backups"));
    }

    private static BackupException getFailure(CompletableFuture<?> future) {
        return BackupException.fromFailure(catchThrowable(future::join));
    }

    private static boolean isServerInstalled() {
        try (BufferedReader help = new ProcessBuilder("rclone", "serve", "s3", "--help")
                .redirectErrorStream(true)
                .start()
                .inputReader()) {
            return help.lines().anyMatch(line -> line.contains("--auth-key"));
        } catch (IOException _) {
            return false;
        }
    }
}
