package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.ProtocolConstants.DataType;
import com.datastax.oss.protocol.internal.ProtocolConstants.Version;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.RawType;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Describes result columns and bind variables in the native protocol's terms. Thread-safe. */
public final class ResultMetadata {
    /** Version 4 has no code for {@code duration}; drivers recognize this custom type instead. */
    private static final String DURATION_CLASS_NAME = "org.apache.cassandra.db.marshal.DurationType";

    private static final byte[] RESULT_METADATA_ID = {0};
    private static final int CACHE_SLOT_COUNT = 1024;
    private static final int MAX_CACHED_ENCODING_BYTES = 4096;

    private record Encoding(List<ColumnSpecification> columns, byte[] bytes) {}

    private final ByteBufCodec primitives = new ByteBufCodec();

    /** Direct-mapped by the identity of a plan's column list, so a hit writes no shared memory. */
    private final AtomicReferenceArray<@Nullable Encoding> cache = new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

    private final int version;

    public ResultMetadata(int version) {
        this.version = version;
    }

    /** Returns the global table specification and the column specifications of a ROWS result. */
    @SuppressWarnings("ReferenceEquality")
    public byte[] getEncodedColumns(List<ColumnSpecification> columns) {
        int slot = Math.floorMod(System.identityHashCode(columns), CACHE_SLOT_COUNT);
        Encoding encoding = cache.get(slot);
        if (encoding != null && encoding.columns() == columns) {
            return encoding.bytes();
        }
        byte[] bytes = encodeColumns(columns);
        if (bytes.length <= MAX_CACHED_ENCODING_BYTES) {
            cache.set(slot, new Encoding(columns, bytes));
        }
        return bytes;
    }

    /** Every result states its columns, so the id of the result metadata, which version 5 requires, is never compared. */
    public Prepared describeStatement(PreparedStatement statement) {
        int[] partitionKeyIndexes = statement.partitionKeyIndexes().stream()
                .mapToInt(Integer::intValue)
                .toArray();
        RowsMetadata variables =
                new RowsMetadata(toColumnSpecs(statement.variables()), null, partitionKeyIndexes, null);
        RowsMetadata results = statement.resultColumns().isEmpty()
                ? new RowsMetadata(0, null, null, null)
                : new RowsMetadata(toColumnSpecs(statement.resultColumns()), null, null, null);
        return new Prepared(statement.id(), RESULT_METADATA_ID, variables, results);
    }

    private byte[] encodeColumns(List<ColumnSpecification> columns) {
        ByteBuf buffer = Unpooled.buffer();
        primitives.writeString(columns.getFirst().keyspace(), buffer);
        primitives.writeString(columns.getFirst().table(), buffer);
        for (ColumnSpecification column : columns) {
            primitives.writeString(column.name(), buffer);
            toRawType(column.type()).encode(buffer, primitives, version);
        }
        return ByteBufUtil.getBytes(buffer);
    }

    private List<ColumnSpec> toColumnSpecs(List<ColumnSpecification> columns) {
        List<ColumnSpec> specs = new ArrayList<>();
        for (ColumnSpecification column : columns) {
            RawType type = toRawType(column.type());
            specs.add(new ColumnSpec(column.keyspace(), column.table(), column.name(), specs.size(), type));
        }
        return specs;
    }

    private RawType toRawType(CqlType type) {
        return switch (type) {
            case ScalarType scalar ->
                scalar == ScalarType.DURATION && version == Version.V4
                        ? new RawType.RawCustom(DURATION_CLASS_NAME)
                        : Objects.requireNonNull(RawType.PRIMITIVES.get(getTypeCode(scalar)));
            case CollectionType collection -> toRawCollection(collection);
            case TupleType tuple ->
                new RawType.RawTuple(
                        tuple.fieldTypes().stream().map(this::toRawType).toList());
            case UserType userType -> toRawUserType(userType);
        };
    }

    private RawType toRawUserType(UserType type) {
        Map<String, RawType> fields = new LinkedHashMap<>();
        for (int index = 0; index < type.fieldNames().size(); index++) {
            fields.put(type.fieldNames().get(index), toRawType(type.fieldTypes().get(index)));
        }
        return new RawType.RawUdt(type.keyspace(), type.name(), fields);
    }

    private RawType toRawCollection(CollectionType type) {
        RawType firstType = toRawType(type.elementTypes().getFirst());
        return switch (type.kind()) {
            case LIST -> new RawType.RawList(firstType);
            case SET -> new RawType.RawSet(firstType);
            case MAP ->
                new RawType.RawMap(firstType, toRawType(type.elementTypes().getLast()));
        };
    }

    private static int getTypeCode(ScalarType type) {
        return switch (type) {
            case ASCII -> DataType.ASCII;
            case BIGINT -> DataType.BIGINT;
            case COUNTER -> DataType.COUNTER;
            case BLOB -> DataType.BLOB;
            case BOOLEAN -> DataType.BOOLEAN;
            case DATE -> DataType.DATE;
            case DECIMAL -> DataType.DECIMAL;
            case DOUBLE -> DataType.DOUBLE;
            case DURATION -> DataType.DURATION;
            case FLOAT -> DataType.FLOAT;
            case INET -> DataType.INET;
            case INT -> DataType.INT;
            case SMALLINT -> DataType.SMALLINT;
            case TEXT -> DataType.VARCHAR;
            case TIME -> DataType.TIME;
            case TIMESTAMP -> DataType.TIMESTAMP;
            case TIMEUUID -> DataType.TIMEUUID;
            case TINYINT -> DataType.TINYINT;
            case UUID -> DataType.UUID;
            case VARINT -> DataType.VARINT;
        };
    }
}
