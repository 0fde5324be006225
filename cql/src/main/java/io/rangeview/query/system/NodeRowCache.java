package io.rangeview.query.system;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows of one of the {@link NodeTables} until the members, the ranges or the schema change. The Java driver reads all peers
 * after each event about a node, so a rack's restart sends thousands of such reads to the nodes with control connections. Thread-safe.
 */
final class NodeRowCache {
    private final Supplier<ClusterMetadata> metadataSupplier;
    private final Function<ClusterMetadata, List<SystemRow>> rowFactory;
    private volatile @Nullable Entry entry;

    private record Key(long schemaVersion, List<Member> members, List<RangePlacement> ranges) {}

    private record Entry(Key key, List<SystemRow> rows) {}

    NodeRowCache(Supplier<ClusterMetadata> metadataSupplier, Function<ClusterMetadata, List<SystemRow>> rowFactory) {
        this.metadataSupplier = metadataSupplier;
        this.rowFactory = rowFactory;
    }

    /** The caller must not change the rows. */
    List<SystemRow> getRows() {
        ClusterMetadata metadata = metadataSupplier.get();
        Key key = new Key(metadata.schema().version(), metadata.members(), metadata.ranges());
        Entry current = entry;
        if (current == null || !current.key().equals(key)) {
            current = new Entry(key, List.copyOf(rowFactory.apply(metadata)));
            entry = current;
        }
        return current.rows();
    }
}
