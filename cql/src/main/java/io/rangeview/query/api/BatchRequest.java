package io.rangeview.query.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The protocol's {@code BATCH} message. */
public record BatchRequest(BatchKind kind, List<Entry> entries) {
    /** One statement. Its {@code values} are as in {@link QueryOptions}. */
    public sealed interface Entry {
        List<byte @Nullable []> values();
    }

    public record TextEntry(String text, List<byte @Nullable []> values) implements Entry {}

    public record PreparedEntry(byte[] id, List<byte @Nullable []> values) implements Entry {}
}
