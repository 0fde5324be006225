package io.rangeview.cli.value;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import java.util.List;
import java.util.Objects;

/** Classifies the driver's data types. */
public final class ValueTypes {
    private ValueTypes() {}

    public static boolean isText(DataType type) {
        int code = type.getProtocolCode();
        return code == ProtocolConstants.DataType.VARCHAR || code == ProtocolConstants.DataType.ASCII;
    }

    public static boolean isNumber(DataType type) {
        return switch (type.getProtocolCode()) {
            case ProtocolConstants.DataType.TINYINT,
                    ProtocolConstants.DataType.SMALLINT,
                    ProtocolConstants.DataType.INT,
                    ProtocolConstants.DataType.BIGINT,
                    ProtocolConstants.DataType.COUNTER,
                    ProtocolConstants.DataType.VARINT,
                    ProtocolConstants.DataType.DECIMAL,
                    ProtocolConstants.DataType.FLOAT,
                    ProtocolConstants.DataType.DOUBLE -> true;
            default -> false;
        };
    }

    /** Compares user types by their fields, and not by their keyspace and name. Ignores whether a type is frozen. */
    public static boolean haveEqualStructure(DataType first, DataType second) {
        return describeStructure(first).equals(describeStructure(second));
    }

    private static List<?> describeStructure(DataType type) {
        if (!isComposite(type)) {
            return List.of(type);
        }
        return List.of(
                type.getProtocolCode(),
                type instanceof UserDefinedType userType ? userType.getFieldNames() : List.of(),
                listSubtypes(type).stream().map(ValueTypes::describeStructure).toList());
    }

    static List<DataType> listSubtypes(DataType type) {
        return switch (type) {
            case ListType list -> List.of(list.getElementType());
            case SetType set -> List.of(set.getElementType());
            case MapType map -> List.of(map.getKeyType(), map.getValueType());
            case TupleType tuple -> tuple.getComponentTypes();
            case UserDefinedType userType -> userType.getFieldTypes();
            default -> List.of();
        };
    }

    /** A type that Rangeview lacks is treated as a blob. */
    public static CqlType convertType(DataType type) {
        return switch (type) {
            case ListType list -> CollectionType.ofList(convertType(list.getElementType()));
            case SetType set -> CollectionType.ofSet(convertType(set.getElementType()));
            case MapType map -> CollectionType.ofMap(convertType(map.getKeyType()), convertType(map.getValueType()));
            case TupleType tuple -> convertFields(tuple.getComponentTypes());
            case UserDefinedType userType -> convertFields(userType.getFieldTypes());
            default -> Objects.requireNonNullElse(ScalarType.findByName(type.asCql(false, true)), ScalarType.BLOB);
        };
    }

    private static CqlType convertFields(List<DataType> fieldTypes) {
        return new io.rangeview.schema.TupleType(
                fieldTypes.stream().map(ValueTypes::convertType).toList());
    }

    /** Also strips no-break spaces, which {@link String#strip} keeps. */
    public static String stripSpaces(String text) {
        return text.replace('\u00a0', ' ').strip();
    }

    public static boolean isComposite(DataType type) {
        return type instanceof ListType
                || type instanceof SetType
                || type instanceof MapType
                || type instanceof TupleType
                || type instanceof UserDefinedType;
    }
}
