package io.rangeview.schema;

import org.jspecify.annotations.Nullable;

/**
 * Whether a cluster accepts writes. It is a part of the {@link Schema}, so each range learns it at one index of its log.
 *
 * @param version the schema version that has set this mode, and has made all earlier plans stale
 * @param location the archive for which the cluster is fenced, or which it follows; empty for a primary
 */
public record ClusterMode(Kind kind, long version, String location) {
    /** The mode of a cluster that has never had another. No schema stores it. */
    public static final ClusterMode INITIAL = new ClusterMode(Kind.PRIMARY, 0, "");

    /** What the cluster accepts. */
    public enum Kind {
        PRIMARY,
        /** A primary that refuses writes, so that a standby can replace it without a loss. */
        FENCED,
        /** Its rows, schema and roles come from the archive of another cluster. */
        STANDBY
    }

    /** Returns why clients can change neither rows, nor the schema, nor roles; null for a primary. */
    public @Nullable String findWriteRefusal() {
        return switch (kind) {
            case PRIMARY -> null;
            case FENCED ->
                "The cluster is fenced, and refuses changes. Use the cluster that replaces it, or run 'rangeview fence --lift'";
            case STANDBY ->
                "The cluster is a standby, and refuses changes. Use its primary, or run 'rangeview standby promote'";
        };
    }

    /** As {@link #findWriteRefusal}, but it permits the end of a {@link StalenessDecrease}, which no client requests. */
    public static @Nullable String findSchemaRefusal(Schema oldSchema, Schema newSchema) {
        String refusal = oldSchema.getMode().findWriteRefusal();
        return refusal == null
                        || (oldSchema.tables().equals(newSchema.tables())
                                && oldSchema.keyspaces().equals(newSchema.keyspaces())
                                && oldSchema.removals().equals(newSchema.removals()))
                ? null
                : refusal;
    }
}
