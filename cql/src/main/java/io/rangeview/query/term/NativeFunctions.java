package io.rangeview.query.term;

import static io.rangeview.schema.ScalarType.BIGINT;
import static io.rangeview.schema.ScalarType.BLOB;
import static io.rangeview.schema.ScalarType.DATE;
import static io.rangeview.schema.ScalarType.TIME;
import static io.rangeview.schema.ScalarType.TIMESTAMP;
import static io.rangeview.schema.ScalarType.TIMEUUID;

import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** The scalar functions that have fixed parameter types, by their names in lower case and without underscores. */
final class NativeFunctions {
    private static final long MILLIS_PER_DAY = TimeUnit.DAYS.toMillis(1);
    private static final Map<String, List<Function>> FUNCTIONS_BY_NAME = Map.copyOf(
            createFunctions().stream().collect(Collectors.groupingBy(Function::name, Collectors.toUnmodifiableList())));

    private NativeFunctions() {}

    /** Returns the overloads of {@code name}. The parameters of {@code token} are the partition key of {@code table}. */
    static List<Function> findOverloads(String name, Table table) {
        if (name.equals("token")) {
            List<CqlType> types =
                    table.partitionKey().stream().map(Column::type).toList();
            return List.of(Function.createRaw(name, types, BIGINT, (arguments, _) -> computeToken(table, arguments)));
        }
        return FUNCTIONS_BY_NAME.getOrDefault(name, List.of());
    }

    /** A base table has no empty key, which has the minimum token, as in Cassandra. A view stores it under its hash. */
    private static byte[] computeToken(Table table, List<byte[]> partitionKey) {
        byte[] key = Tokens.serializePartitionKey(PartitionKeys.toCanonicalKey(table, partitionKey));
        return Values.encodeBigint(key.length == 0 && !table.isView() ? Long.MIN_VALUE : Tokens.computeToken(key));
    }

    private static List<Function> createFunctions() {
        List<Function> functions = new ArrayList<>(MathFunctions.createFunctions());
        Function.Body generateTimeuuid = (_, generator) -> Values.encodeUuid(generator.generateTimeuuid());
        Function.Body generateUuid = (_, generator) -> Values.encodeUuid(generator.generateRandomUuid());
        functions.add(new Function("now", List.of(), TIMEUUID, generateTimeuuid));
        functions.add(new Function("currenttimeuuid", List.of(), TIMEUUID, generateTimeuuid));
        functions.add(new Function("uuid", List.of(), ScalarType.UUID, generateUuid));
        functions.add(createClockFunction("currenttimestamp", TIMESTAMP, Values::encodeBigint));
        functions.add(createClockFunction("currentdate", DATE, NativeFunctions::encodeDate));
        functions.add(createClockFunction("currenttime", TIME, NativeFunctions::encodeTime));

        LongFunction<byte[]> encodeMinimum = millis -> Values.encodeUuid(Timeuuids.createMinTimeuuid(millis));
        LongFunction<byte[]> encodeMaximum = millis -> Values.encodeUuid(Timeuuids.createMaxTimeuuid(millis));
        functions.add(createConversion("mintimeuuid", TIMESTAMP, TIMEUUID, encodeMinimum));
        functions.add(createConversion("maxtimeuuid", TIMESTAMP, TIMEUUID, encodeMaximum));
        functions.add(createConversion("dateof", TIMEUUID, TIMESTAMP, Values::encodeBigint));
        functions.add(createConversion("unixtimestampof", TIMEUUID, BIGINT, Values::encodeBigint));
        for (ScalarType type : List.of(TIMESTAMP, DATE, TIMEUUID)) {
            functions.add(createConversion("todate", type, DATE, NativeFunctions::encodeDate));
            functions.add(createConversion("totimestamp", type, TIMESTAMP, Values::encodeBigint));
            functions.add(createConversion("tounixtimestamp", type, BIGINT, Values::encodeBigint));
        }

        for (ScalarType type : ScalarType.values()) {
            if (type != BLOB) {
                functions.addAll(createBlobConversions(type.getCqlName(), type));
            }
        }
        functions.addAll(createBlobConversions("varchar", ScalarType.TEXT));
        return functions;
    }

    private static Function createClockFunction(String name, ScalarType resultType, LongFunction<byte[]> encoder) {
        return new Function(name, List.of(), resultType, (_, generator) -> encoder.apply(generator.getEpochMillis()));
    }

    private static Function createConversion(
            String name, ScalarType parameterType, ScalarType resultType, LongFunction<byte[]> encoder) {
        Function.Body body = (arguments, _) -> encoder.apply(decodeEpochMillis(parameterType, arguments.getFirst()));
        return new Function(name, List.of(parameterType), resultType, body);
    }

    private static List<Function> createBlobConversions(String typeName, ScalarType type) {
        Function.Body validateBlob = (arguments, _) -> {
            type.validate(arguments.getFirst());
            return arguments.getFirst();
        };
        return List.of(
                Function.createRaw(typeName + "asblob", List.of(type), BLOB, (arguments, _) -> arguments.getFirst()),
                Function.createRaw("blobas" + typeName, List.of(BLOB), type, validateBlob));
    }

    static long decodeEpochMillis(ScalarType type, byte[] value) {
        return switch (type) {
            case TIMEUUID -> Timeuuids.getEpochMillis(Values.decodeUuid(value));
            case DATE -> TemporalLiterals.decodeEpochDay(value) * MILLIS_PER_DAY;
            default -> Values.decodeInteger(value);
        };
    }

    static byte[] encodeDate(long epochMillis) {
        return TemporalLiterals.encodeEpochDay(Math.floorDiv(epochMillis, MILLIS_PER_DAY));
    }

    private static byte[] encodeTime(long epochMillis) {
        return Values.encodeBigint(TimeUnit.MILLISECONDS.toNanos(Math.floorMod(epochMillis, MILLIS_PER_DAY)));
    }
}
