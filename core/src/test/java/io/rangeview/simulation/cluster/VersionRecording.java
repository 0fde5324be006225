package io.rangeview.simulation.cluster;

import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.metadata.RecordedMetadataLog;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.simulation.SimulatedTransport;
import io.rangeview.table.command.Command;
import io.rangeview.transport.Channel;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * What the nodes of one feature version send and store in the metadata group. A file is the gzipped JSON of this record.
 *
 * @param messages whole messages, which cover the fields that no {@link ValueSample} has
 * @param declarations as {@link #listDeclarations} returned them
 */
record VersionRecording(
        List<ValueSample> values,
        List<MessageSample> messages,
        List<RecordedMetadataLog> metadataLogs,
        List<String> declarations) {
    static final String FILE_NAME = "messages.json.gz";

    record MessageSample(Channel channel, byte[] bytes) {
        private static final long SENDER_ID = 1;

        /** Returns whether the handler of {@code transport} reads exactly these bytes. Its node must not run afterwards. */
        boolean isReadCompletely(SimulatedTransport transport) {
            ByteReader reader = new ByteReader(bytes);
            try {
                transport.getHandler(channel).handleMessage(SENDER_ID, reader);
            } catch (DecodingException _) {
                return false;
            }
            return !reader.hasRemaining();
        }
    }

    static SimulatedTransport createReceiver() {
        return new ShipmentCluster(1, 3).getMachine(0).getProcess().getTransport(0);
    }

    /** Lists the JSON fields, message types and enum constants of this build, so that an addition shows although no sample has it. */
    static List<String> listDeclarations(List<ValueSample> values) {
        Set<String> declarations = new TreeSet<>();
        Set<Class<?>> visitedTypes = new HashSet<>();
        RecordedMetadataLog.JSON_TYPES.forEach(type -> collectDeclarations(type, true, visitedTypes, declarations));
        collectDeclarations(Manifest.class, true, visitedTypes, declarations);
        Stream.concat(
                        Stream.of(Channel.class, Command.class),
                        values.stream()
                                .map(sample -> ReflectionSupport.tryToLoadClass(sample.decoderName())
                                        .getOrThrow(IllegalStateException::new)))
                .forEach(type -> collectDeclarations(type, false, visitedTypes, declarations));
        return List.copyOf(declarations);
    }

    private static void collectDeclarations(
            Type genericType, boolean isJson, Set<Class<?>> visitedTypes, Set<String> declarations) {
        if (genericType instanceof ParameterizedType parameterized) {
            Stream.of(parameterized.getActualTypeArguments())
                    .forEach(argument -> collectDeclarations(argument, isJson, visitedTypes, declarations));
        }
        if (!(genericType instanceof Class<?> type)
                || !type.getName().startsWith("io.rangeview.")
                || !visitedTypes.add(type)) {
            return;
        }
        if (type.isEnum()) {
            declarations.add(type.getSimpleName() + Arrays.toString(type.getEnumConstants()));
        } else if (type.isSealed()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                declarations.add(type.getSimpleName() + " permits " + subtype.getSimpleName());
                collectDeclarations(subtype, isJson, visitedTypes, declarations);
            }
        } else if (isJson || type.isRecord()) {
            for (Field field : type.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
                    if (isJson) {
                        declarations.add(type.getSimpleName() + "." + field.getName());
                    }
                    collectDeclarations(field.getGenericType(), isJson, visitedTypes, declarations);
                }
            }
        }
    }
}
