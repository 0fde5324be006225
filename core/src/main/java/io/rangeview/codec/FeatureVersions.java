package io.rangeview.codec;

/**
 * The feature versions that a build can run, from {@code oldest} to {@code latest} inclusive.
 *
 * <p>A feature version names one encoding of every message, log entry and metadata record. The cluster metadata holds the
 * active one, and a node writes only that. So builds that share a version can run in one cluster.
 */
public record FeatureVersions(int oldest, int latest) implements Encodable {
    /** Releases up to 0.3.0 cannot run beside it. Their clusters start with this version, and then raise it by themselves. */
    public static final int FIRST = 5;

    /** Release 0.4.0. It adds the type {@code counter} to the schema, and increments to writes. */
    public static final int COUNTERS = 6;

    /** Release 0.5.0. It corrects rules of apply, and adds the messages and records that those rules need. */
    public static final int CORRECTED_APPLY = 7;

    /** Release 0.6.0. It adds the messages, records and rules of apply of the new data path and of recovery from two failures. */
    public static final int DATA_PATH = 8;

    public static final FeatureVersions SUPPORTED = new FeatureVersions(FIRST, DATA_PATH);

    public static FeatureVersions readFrom(ByteReader reader) {
        return new FeatureVersions(reader.readVarInt(), reader.readVarInt());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(oldest).writeVarLong(latest);
    }

    /** Returns the versions that remain usable once {@code activeVersion}, which is at most {@link #latest}, is active. */
    public FeatureVersions withoutVersionsBefore(int activeVersion) {
        return new FeatureVersions(Math.max(oldest, activeVersion), latest);
    }

    public boolean sharesVersionWith(FeatureVersions other) {
        return oldest <= other.latest && other.oldest <= latest;
    }

    @Override
    public String toString() {
        return oldest == latest ? "feature version " + oldest : "feature versions " + oldest + " to " + latest;
    }
}
