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
