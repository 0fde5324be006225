package io.rangeview.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadResult;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.schema.Values;
import io.rangeview.table.stream.ResultChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The rows of one range of {@link Shipments#TABLE}, as a consumer rebuilds them from its change stream. */
public final class StreamMirror {
    private final Map<byte[], Map<Integer, byte[]>> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final Set<Integer> seenWriteIds = new TreeSet<>();

    /** The writes whose rows had an update with equal values. Only a write that loses its own id to a higher timestamp can cause one. */
    private final Set<Integer> rewrittenWriteIds = new TreeSet<>();

    private final List<String> descriptions = new ArrayList<>();

    /** Requires that the old row of {@code change} is the new row of its predecessor, and that no write appears twice. */
    public void applyChange(ResultChange change) {
        ModelRow oldRow = toModelRow(change.oldValues());
        ModelRow newRow = toModelRow(change.newValues());
        byte[] key = newRow.encodeKey(Shipments.TABLE);
        Map<Integer, byte[]> previousValues = change.operation() == ChangeOperation.DELETE
                ? rowsByKey.remove(key)
                : rowsByKey.put(key, change.newValues());
        descriptions.add(change.operation() + " of " + oldRow + " to " + newRow + " at index "
                + change.cursor().index());
        assertThat(change.operation() == ChangeOperation.INSERT ? null : oldRow)
                .as("old row in the stream's %s", descriptions.getLast())
                .isEqualTo(previousValues == null ? null : toModelRow(previousValues));
        Integer writeId = newRow.values().get(Shipments.VERSION);
        if (writeId != null && change.operation() == ChangeOperation.UPDATE && newRow.equals(oldRow)) {
            rewrittenWriteIds.add(writeId);
        }
        if (writeId != null && !writeId.equals(oldRow.values().get(Shipments.VERSION)) && !seenWriteIds.add(writeId)) {
            throw new AssertionError("the stream repeats write " + writeId + " in its " + descriptions.getLast());
        }
    }

    public List<String> describeChanges() {
        return descriptions;
    }

    /** Returns the rows as a read of the whole range would. */
    public ReadResult encodeRows() {
        List<byte[]> values = new ArrayList<>();
        rowsByKey
                .values()
                .forEach(row -> Shipments.TABLE.getColumns().forEach(column -> values.add(row.get(column.id()))));
        return new ReadResult(rowsByKey.size(), Values.encodeFields(values), null, List.of());
    }

    /** Requires that the stream has no refused write, and each acknowledged upsert that no timestamp can have superseded. */
    public static void checkWrites(History history, List<StreamMirror> mirrors) {
        for (int writeId = 0; writeId < history.getNextWriteId(); writeId++) {
            ModelWrite write = history.findWrite(writeId);
            boolean isSeen = mirrors.stream().anyMatch(mirror -> mirror.seenWriteIds.contains(write.getId()));
            if (!write.isOrderedById()
                    && mirrors.stream().anyMatch(mirror -> mirror.rewrittenWriteIds.contains(write.getId()))) {
                throw new AssertionError("the stream has an update without effect after " + write);
            }
            boolean isRequired = write.getOutcome() == ModelWrite.Outcome.APPLIED
                    && write.getKind() != ModelWrite.Kind.DELETE
                    && !write.isOrderedById();
            if (isSeen ? write.getOutcome() == ModelWrite.Outcome.NOT_APPLIED : isRequired) {
                throw new AssertionError("the stream " + (isSeen ? "has " : "lacks ") + write);
            }
        }
    }

    private static ModelRow toModelRow(Map<Integer, byte[]> values) {
        Map<Integer, Integer> modelValues = new TreeMap<>();
        values.forEach((columnId, value) -> modelValues.put(columnId, ModelRow.decodeValue(columnId, value)));
        return new ModelRow(modelValues);
    }
}
