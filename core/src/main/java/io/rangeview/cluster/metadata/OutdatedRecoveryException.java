package io.rangeview.cluster.metadata;

/** Stops a node that would lose rows or changes of roles if it adopted the recovered metadata. Its data stays intact. */
public final class OutdatedRecoveryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutdatedRecoveryException(RecoveryPoint recovered, RecoveryPoint local) {
        super(
                "the metadata was recovered from a node with " + recovered.describeVersions() + ", but this node has "
                        + local.describeVersions()
                        + ", and would lose rows or changes of roles. Stop all survivors, and confirm 'rangeview debug recover-metadata' on this"
                        + " node. If the recovered cluster has changed its schema, ranges or roles since, or to give up this node's rows, empty its data directory");
    }

    /** For a node that has changed its metadata since another recovery, which started from {@code branch}. */
    OutdatedRecoveryException(RecoveryPoint branch, RecoveryPoint recovered, RecoveryPoint local) {
        super("the metadata was recovered twice. This node follows the recovery from " + branch.describeVersions()
                + ", and has since reached " + local.describeVersions() + ". The other recovery, from "
                + recovered.describeVersions()
                + ", lacks those changes, and the two cannot be merged. To keep this node's changes, stop all survivors, confirm"
                + " 'rangeview debug recover-metadata' on this node, start them, and empty the data directory of each one that then exits."
                + " To give up this node's changes and rows, empty its data directory");
    }
}
