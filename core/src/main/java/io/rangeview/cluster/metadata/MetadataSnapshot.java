package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.Json;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.replication.Memberships;
import java.util.List;

/**
 * The state at one log position: the content of the metadata file, and what a lagging or joining node receives.
 *
 * <p>Encoding: {@code [formatVersion:1][epoch:varint][index:varint][term:varint][membership bytes][state JSON bytes]},
 * without the range map, which follows as {@link RangeMapCodec} writes it. Format version 2 ends with
 * the {@link RecoveryHistory}, and is written only if that is not empty. Format version 3 adds its role versions, roles and revocations.
 *
 * @param epoch starts at 0; only {@link MetadataRecovery} raises it
 */
record MetadataSnapshot(int epoch, AppliedPosition position, MetadataState state, RecoveryHistory recoveryHistory)
        implements Encodable {
    private static final int FORMAT_VERSION = 1;
    private static final int RECOVERED_FORMAT_VERSION = 2;
    private static final int ROLE_FORMAT_VERSION = 3;

    MetadataSnapshot(int epoch, AppliedPosition position, MetadataState state) {
        this(epoch, position, state, RecoveryHistory.EMPTY);
    }

    static MetadataSnapshot readFrom(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion < FORMAT_VERSION || formatVersion > ROLE_FORMAT_VERSION) {
            throw new DecodingException("metadata snapshot format version must be from " + FORMAT_VERSION + " to "
                    + ROLE_FORMAT_VERSION + ", got " + formatVersion);
        }
        int epoch = reader.readVarInt();
        AppliedPosition position = Memberships.readPosition(reader);
        MetadataState state = Json.decode(reader.readBytes(), MetadataState.class);
        return new MetadataSnapshot(
                epoch,
                position,
                state.replaceRanges(RangeMapCodec.readRanges(reader)),
                formatVersion == FORMAT_VERSION
                        ? RecoveryHistory.EMPTY
                        : RecoveryHistory.readFrom(reader, formatVersion == ROLE_FORMAT_VERSION));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        int recoveredFormatVersion = recoveryHistory.hasRoles() ? ROLE_FORMAT_VERSION : RECOVERED_FORMAT_VERSION;
        writer.writeByte(recoveryHistory.isEmpty() ? FORMAT_VERSION : recoveredFormatVersion)
                .writeVarLong(epoch);
        Memberships.writePosition(position, writer);
        writer.writeBytes(Json.encode(state.replaceRanges(List.of())));
        RangeMapCodec.writeRanges(getMetadata().ranges(), writer);
        if (!recoveryHistory.isEmpty()) {
            recoveryHistory.writeTo(writer);
        }
    }

    ClusterMetadata getMetadata() {
        return state.metadata();
    }

    boolean isAfter(int otherEpoch, long otherIndex) {
        return epoch > otherEpoch || (epoch == otherEpoch && position.index() > otherIndex);
    }

    MetadataSnapshot applyEntry(Entry entry) {
        boolean isCommand = entry.type() == EntryType.COMMAND;
        MetadataState next =
                isCommand ? state.applyEntry(MetadataEntry.readFrom(new ByteReader(entry.payload()))) : state;
        return new MetadataSnapshot(epoch, position.advance(entry), next, recoveryHistory)
                .withPendingRevocations(List.of());
    }

    /** Returns this instance if that changes nothing. See {@link RecoveryHistory#withPendingRevocations}. */
    MetadataSnapshot withPendingRevocations(List<MissedRevocation> revocations) {
        RecoveryHistory history = recoveryHistory.withPendingRevocations(
                revocations, getMetadata().roles());
        return history.equals(recoveryHistory) ? this : new MetadataSnapshot(epoch, position, state, history);
    }
}
