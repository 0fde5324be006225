package io.rangeview.cli.operations;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.admin.UpgradeStatus;
import io.rangeview.codec.FeatureVersions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The live nodes report that no upgrade is in progress. */
final class UpgradeCommandTest {
    private static final int LATEST_VERSION = FeatureVersions.SUPPORTED.latest();

    @Test
    void finalizationFailsIfANodeThatIsDownMayHaveBeenUpgraded() {
        assertThatThrownBy(() -> UpgradeCommand.checkFinalization(createStatus(LATEST_VERSION - 1, false)))
                .hasMessageContaining("down: 127.0.0.2");
    }

    @Test
    void finalizationSucceedsIfNothingCanRemain() {
        assertThatCode(() -> UpgradeCommand.checkFinalization(createStatus(LATEST_VERSION, false)))
                .doesNotThrowAnyException();
        assertThatCode(() -> UpgradeCommand.checkFinalization(createStatus(LATEST_VERSION - 1, true)))
                .doesNotThrowAnyException();
    }

    private static UpgradeStatus createStatus(int activeVersion, boolean isLive) {
        var node = new UpgradeStatus.NodeRelease(
                "127.0.0.2", "site", "rack", isLive, null, isLive ? activeVersion : 0, false);
        return new UpgradeStatus(UpgradeStatus.State.FINALIZED, activeVersion, activeVersion, List.of(node));
    }
}
