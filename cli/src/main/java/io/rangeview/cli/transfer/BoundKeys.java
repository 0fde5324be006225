package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import java.nio.ByteBuffer;
import java.util.List;

/** Binds encoded keys to statements. */
final class BoundKeys {
    private BoundKeys() {}

    /** Sets the markers from {@code firstIndex} on to the components of {@code key}. */
    static BoundStatementBuilder bindKey(PreparedStatement statement, int firstIndex, List<ByteBuffer> key) {
        BoundStatementBuilder builder = statement.boundStatementBuilder();
        for (int index = 0; index < key.size(); index++) {
            builder = builder.setBytesUnsafe(firstIndex + index, key.get(index));
        }
        return builder;
    }
}
