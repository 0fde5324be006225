package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SettledSchemaTest {
    @Test
    void changeSettlesOnlyAfterTheTimestampsBeforeItHaveBecomeOld() {
        long toleranceNanos = TimeUnit.MICROSECONDS.toNanos(ClusterClock.TOLERANCE_MICROS);
        Schema changedSchema = Schema.EMPTY.withTables(List.of());
        SettledSchema settledSchema = new SettledSchema(0);

        settledSchema.recordSchema(changedSchema, 0);
        settledSchema.recordSchema(changedSchema, toleranceNanos);
        assertThat(settledSchema.getSchema()).isSameAs(Schema.EMPTY);

        settledSchema.recordSchema(changedSchema, 2 * toleranceNanos);
        assertThat(settledSchema.getSchema()).isSameAs(changedSchema);
    }
}
