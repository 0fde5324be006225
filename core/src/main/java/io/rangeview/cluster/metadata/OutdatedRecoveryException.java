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
}
