package io.rangeview.repair;

import java.util.Optional;
import java.util.function.Consumer;

/** Scrubs one base replica until it is clean. A drifted one is replaced between two attempts. */
record BaseRepairUnit(JobEnvironment environment, int range, ScrubOptions options, RepairFindings findings)
        implements RepairUnit {
    @Override
    public void runAttempt(Consumer<Optional<String>> callback) {
        environment.<BaseScrub.Result>callShard(
                range, (shard, done) -> shard.scrubBaseRange(range, options, done), result -> {
                    findings.addScannedBytes(result.scannedBytes());
                    if (result.isDrifted()) {
                        findings.addDriftedBaseRange(range);
                    }
                    boolean isFinished = result.digests() != null || (result.isDrifted() && options.isDryRun());
                    callback.accept(
                            isFinished
                                    ? Optional.empty()
                                    : Optional.of(
                                            "base range " + range
                                                    + " has no majority of matching replicas to confirm or replace this node's"));
                });
    }
}
