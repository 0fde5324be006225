package io.rangeview.cluster.metadata;

import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.InternalCommand.ConfirmDirectoryMark;
import io.rangeview.cluster.MetadataCommand.FinalizeUpgrade;
import java.util.List;

/** The commands that raise the {@link FeatureState}. */
record FeatureTransitions(MetadataDraft draft) {
    CommandResult startFinalization(FinalizeUpgrade command) {
        FeatureState features = draft.features;
        if (command.featureVersion() > features.targetVersion()
                && command.featureVersion() >= features.activeVersion()) {
            draft.features = new FeatureState(features.activeVersion(), command.featureVersion(), List.of());
        }
        return CommandResult.ACCEPTED;
    }

    CommandResult recordMark(ConfirmDirectoryMark mark) {
        FeatureState features = draft.features;
        if (mark.featureVersion() != features.targetVersion() || !features.awaitsMarkOf(mark.nodeId())) {
            return CommandResult.createRefusal(
                    "no finalization of feature version " + mark.featureVersion() + " waits for node " + mark.nodeId());
        }
        draft.features = new FeatureState(
                features.activeVersion(),
                features.targetVersion(),
                MetadataDraft.append(features.markedNodeIds(), mark.nodeId()));
        activateIfAllMarked();
        return CommandResult.ACCEPTED;
    }

    void activateIfAllMarked() {
        FeatureState features = draft.features;
        if (features.isFinalizing()
                && draft.members.stream().noneMatch(member -> features.awaitsMarkOf(member.getId()))) {
            draft.features = FeatureState.createActive(features.targetVersion());
        }
    }
}
