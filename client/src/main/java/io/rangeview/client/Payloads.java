package io.rangeview.client;

import com.datastax.oss.driver.api.core.DefaultProtocolVersion;
import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The entries that this jar adds to the custom payload of a request. Cassandra ignores them. */
final class Payloads {
    /** See {@link StableTimestamps}. */
    static final String ORDER_KEY = "rangeview-order";

    /** Has no value. The session sends no later write to the same partition while it waits for this one. */
    static final String SEQUENTIAL_KEY = "rangeview-sequential";

    /** The id of an ordered session, and a number that rises with each of its writes, as big-endian longs. */
    static final String SEQUENCE_KEY = "rangeview-sequence";

    /** See {@link TruncationTracker}. The names are in UTF-8, and separated by commas. */
    static final String FENCE_KEY = "rangeview-fence";

    private Payloads() {}

    static boolean areSupported(DriverContext context) {
        return context.getProtocolVersion().getCode() >= DefaultProtocolVersion.V4.getCode();
    }

    static Statement<?> addEntry(Statement<?> statement, String key, ByteBuffer value) {
        return addEntries(statement, Map.of(key, value));
    }

    static Statement<?> addEntries(Statement<?> statement, Map<String, ByteBuffer> entries) {
        Map<String, ByteBuffer> payload = new HashMap<>(statement.getCustomPayload());
        payload.putAll(entries);
        return statement.setCustomPayload(Collections.unmodifiableMap(payload));
    }
}
