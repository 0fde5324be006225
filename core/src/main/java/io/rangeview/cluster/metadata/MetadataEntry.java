package io.rangeview.cluster.metadata;

import io.rangeview.cluster.FeatureState;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.FeatureVersions;
import java.util.List;

/**
 * The payload of a command entry in the metadata log: a batch and the leader's observations, so that applying it reads
 * neither a clock nor the network.
 *
 * <p>Encoding: {@code [formatVersion:1][timeMillis:8][isTimeSynchronized:1][list of nodeId:8][batch]}.
 *
 * @param formatVersion selects the rules by which the commands are applied. Releases up to 0.2.0 wrote 1, and
 *     0.3.0 wrote 2
 * @param isTimeSynchronized false if {@code timeMillis} may be wrong by any amount. Before feature version 6 it is not encoded, and reads as true
 */
record MetadataEntry(
        int formatVersion,
        long timeMillis,
        boolean isTimeSynchronized,
        List<Long> unreachableNodeIds,
        CommandBatch batch)
        implements Encodable {
    /** The format of {@link FeatureVersions#FIRST}. Each later feature version has the next number. */
    private static final int FIRST_VERSIONED_FORMAT = 3;

    private static final int FORMAT_VERSION = getFormatVersion(FeatureVersions.SUPPORTED.latest());

    MetadataEntry(
            FeatureState features,
            long timeMillis,
            boolean isTimeSynchronized,
            List<Long> unreachableNodeIds,
            CommandBatch batch) {
        this(getFormatVersion(features.activeVersion()), timeMillis, isTimeSynchronized, unreachableNodeIds, batch);
    }

    static int getFormatVersion(int featureVersion) {
        return FIRST_VERSIONED_FORMAT + featureVersion - FeatureVersions.FIRST;
    }

    /** Returns the version that was active at the proposal; below {@link FeatureVersions#FIRST} for a release up to 0.3.0. */
    int getFeatureVersion() {
        return FeatureVersions.FIRST + formatVersion - FIRST_VERSIONED_FORMAT;
    }

    static MetadataEntry readFrom(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new DecodingException(
                    "metadata entry format version must be from 1 to " + FORMAT_VERSION + ", got " + formatVersion);
        }
        return new MetadataEntry(
                formatVersion,
                reader.readLong(),
                !hasSynchronizationFlag(formatVersion) || reader.readBoolean(),
                reader.readList(ByteReader::readLong),
                CommandBatch.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(formatVersion).writeLong(timeMillis);
        if (hasSynchronizationFlag(formatVersion)) {
            writer.writeBoolean(isTimeSynchronized);
        }
        writer.writeList(unreachableNodeIds, (nodeId, output) -> output.writeLong(nodeId));
        batch.writeTo(writer);
    }

    private static boolean hasSynchronizationFlag(int formatVersion) {
        return formatVersion >= getFormatVersion(FeatureVersions.COUNTERS);
    }
}
