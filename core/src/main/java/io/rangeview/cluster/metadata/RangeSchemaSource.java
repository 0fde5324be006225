package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.schema.Schema;

/** The schemas that a node has received through the logs of its ranges, which can be ahead of its metadata. */
public interface RangeSchemaSource {
    /** Returns the newest one up to {@code maxVersion}, or that of {@code metadata} if none is newer. Blocks on the disk. */
    Schema findNewestSchema(ClusterMetadata metadata, long maxVersion);
}
