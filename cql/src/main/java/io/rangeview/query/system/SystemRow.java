package io.rangeview.query.system;

import io.rangeview.schema.Values;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The encoded values of one row of a system table, by column name. */
final class SystemRow {
    private final Map<String, byte[]> values = new HashMap<>();

    Map<String, byte[]> getValues() {
        return values;
    }

    SystemRow putText(String column, String value) {
        return putBytes(column, Values.encodeText(value));
    }

    SystemRow putInt(String column, int value) {
        return putBytes(column, Values.encodeInt(value));
    }

    SystemRow putBoolean(String column, boolean value) {
        return putBytes(column, Values.encodeBoolean(value));
    }

    SystemRow putUuid(String column, UUID value) {
        return putBytes(column, Values.encodeUuid(value));
    }

    SystemRow putAddress(String column, InetAddress value) {
        return putBytes(column, value.getAddress());
    }

    SystemRow putTextSet(String column, Collection<?> elements) {
        return putTextList(
                column, elements.stream().map(String::valueOf).sorted().toList());
    }

    SystemRow putTextList(String column, List<String> elements) {
        return putBytes(
                column,
                Values.encodeElements(elements.stream().map(Values::encodeText).toList()));
    }

    SystemRow putTextMap(String column, Map<String, String> entries) {
        List<byte[]> keysAndValues = new ArrayList<>();
        new TreeMap<>(entries).forEach((key, value) -> {
            keysAndValues.add(Values.encodeText(key));
            keysAndValues.add(Values.encodeText(value));
        });
        return putBytes(column, Values.encodeMap(keysAndValues));
    }

    SystemRow putBytes(String column, byte[] value) {
        values.put(column, value);
        return this;
    }
}
