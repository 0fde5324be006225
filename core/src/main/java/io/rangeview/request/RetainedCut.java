package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.BitSet;
import java.util.List;

/** Names the sealed snapshots of a cut, so that any coordinator can continue in it. */
public record RetainedCut(List<Member> members) implements Encodable {
    /** One node's snapshot, which has the selected keys of {@code viewRanges}. */
    public record Member(SnapshotId id, BitSet viewRanges) {}

    public List<SnapshotId> listIds() {
        return members.stream().map(Member::id).toList();
    }

    /** Returns the cluster time before which the cut has every committed write. */
    public long getProvenMicros() {
        return listIds().stream().mapToLong(SnapshotId::provenMicros).min().orElse(0);
    }

    /** Returns the cluster time after which the cut has no committed write. */
    public long getOpenMicros() {
        return listIds().stream().mapToLong(SnapshotId::openMicros).max().orElse(Long.MAX_VALUE);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(members, (member, output) -> {
            member.id().writeTo(output);
            output.writeBytes(member.viewRanges().toByteArray());
        });
    }

    public static RetainedCut readFrom(ByteReader reader) {
        return new RetainedCut(
                reader.readList(input -> new Member(SnapshotId.readFrom(input), BitSet.valueOf(input.readBytes()))));
    }
}
