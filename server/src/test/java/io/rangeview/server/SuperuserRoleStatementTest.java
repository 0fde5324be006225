package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SuperuserRoleStatementTest {
    @Test
    void passwordChangeTakesEffectUnlessItIsRefused(@TempDir Path root) throws InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of("require_credentials", true))) {
            try (CqlSession session =
                    cluster.openSession(cluster.getCredentials().password())) {
                session.execute(
                        "CREATE ROLE IF NOT EXISTS admin WITH PASSWORD = 'first' AND LOGIN = true AND SUPERUSER = true");
                session.execute("ALTER ROLE admin WITH PASSWORD = 'second'");
            } catch (InvalidQueryException refusal) {
                assertThat(refusal).hasMessageContaining("admin-password");
                return;
            }

            assertThatCode(() -> cluster.openSession("second").close())
                    .as("login with the new password")
                    .doesNotThrowAnyException();
        }
    }
}
