package io.rangeview.cluster.metadata;

import java.net.InetSocketAddress;
import java.util.Set;

/**
 * What a node knows about the source of its data directory.
 *
 * @param isCopied whether the files are a copy of those that the node last ran on, and so may be old
 * @param originalAddresses in a clone, the addresses of the cluster that it was copied from. The metadata lists each
 *     until its member reports a new one, and the node never dials them.
 */
public record DirectoryOrigin(boolean isCopied, Set<InetSocketAddress> originalAddresses) {
    public static final DirectoryOrigin NOT_COPIED = new DirectoryOrigin(false, Set.of());
}
