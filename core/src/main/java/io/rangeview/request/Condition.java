package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One part of an {@code IF} clause. */
public sealed interface Condition extends Encodable {
    int ROW_EXISTS_TAG = 0;
    int COLUMN_MATCHES_TAG = 1;

    /** Returns the row of the condition's statement; empty if that statement concerns only static cells. */
    List<byte[]> clustering();

    /** {@code IF EXISTS}, or without {@code isExpected}, {@code IF NOT EXISTS}. */
    record RowExists(List<byte[]> clustering, boolean isExpected) implements Condition {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ROW_EXISTS_TAG).writeList(clustering, (value, output) -> output.writeBytes(value));
            writer.writeBoolean(isExpected);
        }
    }

    /**
     * Compares a regular or static column, or one of its elements. Null equals only null, and a multi-cell column without
     * elements is null.
     *
     * @param elementKey null for the whole value; otherwise a map key, or a list or field index as an {@code int}, of a
     *     column that may be frozen
     * @param operator not {@code IS_NOT_NULL}
     * @param operands any number for {@code IN}, otherwise one; null only for {@code =}, {@code !=} and {@code IN}
     */
    record ColumnMatches(
            List<byte[]> clustering,
            int columnId,
            byte @Nullable [] elementKey,
            Operator operator,
            List<byte @Nullable []> operands)
            implements Condition {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(COLUMN_MATCHES_TAG).writeList(clustering, (value, output) -> output.writeBytes(value));
            writer.writeVarLong(columnId).writeNullableBytes(elementKey).writeEnum(operator);
            writer.writeVarLong(operands.size());
            for (byte[] operand : operands) {
                writer.writeNullableBytes(operand);
            }
        }
    }

    static Condition readFrom(ByteReader reader) {
        int tag = reader.readByte();
        List<byte[]> clustering = reader.readByteStrings();
        return switch (tag) {
            case ROW_EXISTS_TAG -> new RowExists(clustering, reader.readBoolean());
            case COLUMN_MATCHES_TAG ->
                new ColumnMatches(
                        clustering,
                        reader.readVarInt(),
                        reader.readNullableBytes(),
                        reader.readEnum(Operator.values()),
                        readOperands(reader));
            default -> throw new DecodingException("unknown condition tag " + tag);
        };
    }

    private static List<byte @Nullable []> readOperands(ByteReader reader) {
        List<byte @Nullable []> operands = new ArrayList<>(1);
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            operands.add(reader.readNullableBytes());
        }
        return operands;
    }
}
