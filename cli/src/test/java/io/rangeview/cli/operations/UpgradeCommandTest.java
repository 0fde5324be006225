package io.rangeview.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.UpgradeStatus;
import io.rangeview.codec.FeatureVersions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The live nodes report that no upgrade is in progress. */
final class UpgradeCommandTest {
    private static final int LATEST_VERSION = FeatureVersions.SUPPORTED.latest();

    @Test
    void upgradeIsUnfinishedIfANodeThatIsDownMayHaveBeenUpgraded() {
        UpgradeStatus status = UpgradeCommand.considerDownNodes(createStatus(LATEST_VERSION - 1, false));

        assertThat(status.state()).isEqualTo(UpgradeStatus.State.UPGRADING);
        assertThat(status.describeState()).contains("start or remove 127.0.0.2");
    }

    @Test
    void statusStaysIfNothingCanRemain() {
        for (UpgradeStatus status :
                List.of(createStatus(LATEST_VERSION, false), createStatus(LATEST_VERSION - 1, true))) {
            assertThat(UpgradeCommand.considerDownNodes(status)).isEqualTo(status);
        }
    }

    private static UpgradeStatus createStatus(int activeVersion, boolean isLive) {
        var node = new UpgradeStatus.NodeRelease(
                "127.0.0.2", "site", "rack", isLive, null, isLive ? activeVersion : 0, false);
        return new UpgradeStatus(UpgradeStatus.State.FINALIZED, activeVersion, activeVersion, List.of(node));
    }
}
