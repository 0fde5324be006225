package io.rangeview.simulation.subscription;

import static io.rangeview.simulation.model.Cargo.DEPOT;
import static io.rangeview.simulation.model.Cargo.FEE;
import static io.rangeview.simulation.model.Cargo.ID;
import static io.rangeview.simulation.model.Cargo.LEG;
import static io.rangeview.simulation.model.Cargo.STATUS;
import static io.rangeview.simulation.model.Cargo.WEIGHT;

import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.simulation.model.Cargo;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Views of {@link Cargo} by depot. All but {@link #TOTALS} have the clustering {@code (status DESC, id, leg)}, and the values {@code fee, weight}. */
public enum ViewKind {
    PLAIN,
    NULLABLE,
    BUCKETS,
    /** A row starts when its fee expires. */
    WITHOUT_FEE,
    TOTALS;

    public String getViewName() {
        return "board_" + name().toLowerCase(Locale.ROOT);
    }

    public Schema addView(Schema schema) {
        int baseTableId = Cargo.findTable(schema).id();
        if (this == TOTALS) {
            return schema.withTable(Cargo.createView(schema.nextTableId(), baseTableId));
        }
        Column status = new Column(STATUS, "status", ScalarType.INT, ColumnKind.CLUSTERING, true);
        List<ColumnFilter> filters = this == WITHOUT_FEE
                ? List.of(new ColumnFilter(FEE, ScalarType.INT, Operator.IS_NULL, List.of()))
                : List.of();
        return schema.withTable(new Table(
                schema.nextTableId(),
                Cargo.KEYSPACE,
                getViewName(),
                List.of(new Column(DEPOT, "depot", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                List.of(
                        this == NULLABLE ? status.withKeyEncoding(KeyEncoding.NULLABLE) : status,
                        new Column(ID, "id", ScalarType.INT, ColumnKind.CLUSTERING, false),
                        new Column(LEG, "leg", ScalarType.INT, ColumnKind.CLUSTERING, false)),
                List.of(
                        new Column(FEE, "fee", ScalarType.INT, ColumnKind.REGULAR, false),
                        new Column(WEIGHT, "weight", ScalarType.VARINT, ColumnKind.REGULAR, false)),
                Map.of(),
                new ViewDefinition(
                        baseTableId,
                        filters,
                        "",
                        false,
                        Schema.DEFAULT_MAX_STALENESS_MILLIS,
                        this == BUCKETS ? 3 : 1,
                        false)));
    }
}
