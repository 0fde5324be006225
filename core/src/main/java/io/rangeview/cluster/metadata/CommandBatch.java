package io.rangeview.cluster.metadata;

import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.Json;
import java.util.List;

/**
 * Commands of one node that apply together, at most once.
 *
 * <p>A batch applies only if {@code sequence} is one above that of the node's {@link Session}, which it then replaces.
 * The sender learns the outcome from its own copy of the state: the session holds its {@code batchId}, or another batch
 * (of an earlier process, or one that timed out) took that sequence and this one can be sent again with the next.
 *
 * <p>Encoding: {@code [nodeId:8][sequence:varint][batchId:8]}, then a list of {@code [record name][JSON]}.
 */
record CommandBatch(long nodeId, long sequence, long batchId, List<MetadataCommand> commands) implements Encodable {
    static CommandBatch readFrom(ByteReader reader) {
        return new CommandBatch(
                reader.readLong(), reader.readVarLong(), reader.readLong(), reader.readList(CommandBatch::readCommand));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(nodeId).writeVarLong(sequence).writeLong(batchId);
        writer.writeList(
                commands,
                (command, output) ->
                        output.writeString(command.getClass().getSimpleName()).writeBytes(Json.encode(command)));
    }

    private static MetadataCommand readCommand(ByteReader reader) {
        String name = reader.readString();
        for (Class<?> sealedType : List.of(MetadataCommand.class, InternalCommand.class)) {
            for (Class<?> type : sealedType.getPermittedSubclasses()) {
                if (type.getSimpleName().equals(name)) {
                    return Json.decode(reader.readBytes(), type.asSubclass(MetadataCommand.class));
                }
            }
        }
        throw new DecodingException("unknown metadata command " + name);
    }
}
