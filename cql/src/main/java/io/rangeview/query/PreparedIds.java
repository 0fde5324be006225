package io.rangeview.query;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Sha256;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The two ids of a prepared statement at one schema version. An id names what its client remembers of the statement, so
 * any node can tell that a client is out of date, also after a restart and after other clients have prepared again.
 *
 * <pre>
 * hash of keyspace and text (16 bytes), whether result columns are covered (1), hash of the covered metadata (8)
 * </pre>
 *
 * <p>A driver that reads the metadata of each result gets the <em>marker id</em>. It covers only how values are encoded, so
 * it outlasts added columns and fields. It has to: the Java, Node and Python drivers cannot change the id of a statement.
 * Any other client, such as gocql, may decode rows by the columns that it was told of at first. It gets the <em>full
 * id</em>, which covers all metadata, and prepares again when that is refused.
 */
final class PreparedIds {
    private static final int TEXT_HASH_BYTES = 16;
    private static final int METADATA_HASH_BYTES = 8;

    private final byte[] markerId;
    private final byte[] fullId;
    private final byte[] fieldsId;
    private final boolean hasUserTypeMarker;

    PreparedIds(UUID textHash, Plan plan, Schema schema) {
        ByteWriter metadata = new ByteWriter();
        plan.getVariables().forEach(variable -> writeEncoding(variable.type(), schema, metadata));
        this.markerId = encodeId(textHash, false, metadata);
        writeColumns(plan.getVariables(), metadata);
        this.fieldsId = encodeId(textHash, false, metadata);
        writeColumns(plan.getResultColumns(), metadata);
        this.fullId = encodeId(textHash, true, metadata);
        this.hasUserTypeMarker = plan.getVariables().stream().anyMatch(variable -> hasUserType(variable.type()));
    }

    /** Returns what identifies the fields of the markers' user types, or null if they have none. */
    @Nullable
    ByteBuffer findFieldsId() {
        return hasUserTypeMarker ? ByteBuffer.wrap(fieldsId) : null;
    }

    private static boolean hasUserType(CqlType type) {
        return type instanceof UserType || type.getSubtypes().stream().anyMatch(PreparedIds::hasUserType);
    }

    /** The hash is cryptographic so that no client can replace another's statement by a collision. */
    static UUID hashText(String text, @Nullable String keyspace) {
        byte[] bytes = Values.encodeText((keyspace == null ? "" : keyspace) + '\0' + text);
        return Values.decodeUuid(computeHash(bytes, TEXT_HASH_BYTES));
    }

    static @Nullable UUID findTextHash(byte[] id) {
        return id.length < TEXT_HASH_BYTES
                ? null
                : new UUID(ByteReader.getLong(id, 0), ByteReader.getLong(id, Long.BYTES));
    }

    byte[] getId(boolean readsResultMetadata) {
        return readsResultMetadata ? markerId : fullId;
    }

    /** Refuses an {@code id} with the text hash of this statement unless it is current. */
    void checkId(byte[] id) {
        if (Arrays.equals(id, markerId) || Arrays.equals(id, fullId)) {
            return;
        }
        if (id.length == fullId.length && id[TEXT_HASH_BYTES] == fullId[TEXT_HASH_BYTES]) {
            throw new QueryException(
                    QueryException.Kind.UNPREPARED,
                    "the bind markers or result columns changed; prepare the statement again");
        }
        // After UNPREPARED, the Node driver would prepare the text and send the old id again, without end.
        throw QueryException.createUndefined(
                "the statement was prepared for other types or field names of its bind markers, or by release"
                        + " 0.1.0. Prepare it again, in a new session if the driver caches prepared statements");
    }

    /** Writes what determines the meaning of a value's bytes. An added field changes none. A renamed one does, as drivers encode objects by name. */
    private static void writeEncoding(CqlType type, Schema schema, ByteWriter writer) {
        if (type instanceof UserType userType) {
            writer.writeString(userType.getQualifiedName()).writeLong(schema.getCreationVersion(userType));
        } else {
            writer.writeString(getKindName(type))
                    .writeList(type.getSubtypes(), (subtype, output) -> writeEncoding(subtype, schema, output));
        }
    }

    private static void writeColumns(List<ColumnSpecification> columns, ByteWriter writer) {
        writer.writeList(
                columns, (column, output) -> writeDefinition(column.type(), output.writeString(column.name())));
    }

    private static void writeDefinition(CqlType type, ByteWriter writer) {
        if (type instanceof UserType userType) {
            userType.fieldNames().forEach(writer::writeString);
        }
        writer.writeString(getKindName(type)).writeList(type.getSubtypes(), PreparedIds::writeDefinition);
    }

    private static String getKindName(CqlType type) {
        return switch (type) {
            case ScalarType scalar -> scalar.getCqlName();
            case CollectionType collection -> collection.kind().getCqlName();
            case TupleType _ -> "tuple";
            case UserType userType -> userType.getQualifiedName();
        };
    }

    private static byte[] encodeId(UUID textHash, boolean coversResults, ByteWriter metadata) {
        return new ByteWriter()
                .writeRaw(Values.encodeUuid(textHash))
                .writeBoolean(coversResults)
                .writeRaw(computeHash(metadata.toByteArray(), METADATA_HASH_BYTES))
                .toByteArray();
    }

    private static byte[] computeHash(byte[] bytes, int length) {
        return Arrays.copyOf(Sha256.computeDigest(bytes), length);
    }
}
