package io.rangeview.table.migration.batchstate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.BatchRank;

/** How far a logged batch has come in one partition. */
public record BatchStep(Stage stage, BatchRank rank) implements Encodable {
    private static final Stage[] STAGES = Stage.values();

    /** The ordinals are stored. */
    public enum Stage {
        /** The part has passed its check. Another partition may still raise the rank, or refuse the batch. */
        CHECKED,
        /** The part has arrived with its final rank, and waits for a batch that may have a lower one. */
        DEFERRED,
        /** The part has no effect, because a write that is ordered after it has overwritten all its cells. */
        SUPERSEDED,
        /** The part was applied. That of a refused batch has no operations. */
        APPLIED
    }

    @Override
    public void writeTo(ByteWriter writer) {
        rank.writeTo(writer.writeEnum(stage));
    }

    public static BatchStep readFrom(ByteReader reader) {
        return new BatchStep(reader.readEnum(STAGES), BatchRank.readFrom(reader));
    }
}
