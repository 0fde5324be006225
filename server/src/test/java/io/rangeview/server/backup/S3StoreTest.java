package io.rangeview.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.backup.format.BackupException;
import io.rangeview.testing.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3StoreTest {
    private static final String LOCATION = "s3://bucket/week 1";
    /** More than one page of a listing. */
    private static final int LISTED_FILE_COUNT = 1100;

    @TempDir
    static Path directory;

    private static S3Server server;
    private static Map<String, String> environment;

    @BeforeAll
    static void startServer() throws Exception {
        Path listedDirectory = Files.createDirectories(directory.resolve("bucket/week 1/data/1"));
        for (int index = 0; index < LISTED_FILE_COUNT; index++) {
            Files.write(listedDirectory.resolve("file" + index), new byte[7]);
        }
        server = new S3Server(directory);
        environment = server.getEnvironment();
    }

    @AfterAll
    static void stopServer() {
        if (server != null) {
            server.close();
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
    void findsFileByPrefix() {
        var storage = new LocationStorage(environment);

        assertThat(storage.findFile(LOCATION, "data/1", "file999").join()).isEqualTo(Map.of("data/1/file999", 7L));
        assertThat(storage.findFile(LOCATION, "data/1", "file10").join()).hasSize(1);
        assertThat(storage.findFile(LOCATION, "data/1", "other").join()).isEmpty();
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
}
