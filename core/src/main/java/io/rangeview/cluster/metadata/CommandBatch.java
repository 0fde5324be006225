package io.rangeview.cluster.metadata;

import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.StatementAttempt;
import io.rangeview.cluster.role.RoleRequirement;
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
 * <p>Encoding: {@code [nodeId:8][sequence:varint][batchId:8]}, then a list of {@code [record name][JSON]}. A {@code
 * RunStatement} has the JSON of its attempt, and then {@code [hasCommand:1][command]}. A {@code RunAsRole} has the JSON
 * of its requirement, and then its command.
 */
record CommandBatch(long nodeId, long sequence, long batchId, List<MetadataCommand> commands) implements Encodable {
    static CommandBatch readFrom(ByteReader reader) {
        return new CommandBatch(
                reader.readLong(), reader.readVarLong(), reader.readLong(), reader.readList(CommandBatch::readCommand));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(nodeId).writeVarLong(sequence).writeLong(batchId);
        writer.writeList(commands, CommandBatch::writeCommand);
    }

    private static void writeCommand(MetadataCommand command, ByteWriter writer) {
        writer.writeString(command.getClass().getSimpleName());
        if (command instanceof MetadataCommand.RunStatement statement) {
            writer.writeBytes(Json.encode(statement.attempt())).writeBoolean(statement.command() != null);
            if (statement.command() != null) {
                writeCommand(statement.command(), writer);
            }
        } else if (command instanceof MetadataCommand.RunAsRole request) {
            writeCommand(request.command(), writer.writeBytes(Json.encode(request.requirement())));
        } else {
            writer.writeBytes(Json.encode(command));
        }
    }

    private static MetadataCommand readCommand(ByteReader reader) {
        String name = reader.readString();
        if (name.equals(MetadataCommand.RunStatement.class.getSimpleName())) {
            return new MetadataCommand.RunStatement(
                    Json.decode(reader.readBytes(), StatementAttempt.class),
                    reader.readBoolean() ? readCommand(reader) : null);
        }
        if (name.equals(MetadataCommand.RunAsRole.class.getSimpleName())) {
            return new MetadataCommand.RunAsRole(
                    Json.decode(reader.readBytes(), RoleRequirement.class), readCommand(reader));
        }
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
