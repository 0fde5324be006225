package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.transaction.ScriptedRanges.Message;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Writes for {@link ScriptedRanges}, and filters of its messages. */
final class TestWrites {
    static final int STOP = 1;

    private TestWrites() {}

    static PartitionWrite createWrite(int range, WriteTimestamp timestamp, RowOperation... operations) {
        return new PartitionWrite(
                TestRange.TABLE_ID, 1, ScriptedRanges.getPartitionKey(range), List.of(operations), timestamp, false);
    }

    static PartitionWrite setDepot(int range, String depot) {
        return setDepot(range, WriteTimestamp.NONE, depot);
    }

    static PartitionWrite setDepot(int range, WriteTimestamp timestamp, String depot) {
        return createWrite(range, timestamp, TestRange.update(STOP, DEPOT, depot));
    }

    static RowOperation createAppend(int stop, String element) {
        byte[] elements = Values.encodeElements(List.of(Values.encodeText(element)));
        ElementUpdate update = new ElementUpdate(ScriptedRanges.WAYPOINTS, ElementUpdate.Kind.ADD, null, elements);
        return new RowOperation.Upsert(List.of(Values.encodeInt(stop)), false, List.of(), List.of(update), 0);
    }

    /** @param key at least {@link ScriptedRanges#TAGS} */
    static RowOperation createTagUpdate(int stop, int key, String value) {
        ElementUpdate update = new ElementUpdate(
                ScriptedRanges.TAGS, ElementUpdate.Kind.SET, Values.encodeInt(key), Values.encodeText(value));
        return new RowOperation.Upsert(List.of(Values.encodeInt(stop)), false, List.of(), List.of(update), 0);
    }

    /** @param expectedDepot null for none */
    static PartitionWrite requireDepot(PartitionWrite write, String expectedDepot) {
        return requireValue(write, DEPOT, expectedDepot);
    }

    /** For {@link ScriptedRanges#TAGS}, it tests the element with that key. */
    static PartitionWrite requireValue(PartitionWrite write, int columnId, String expectedValue) {
        Condition condition = new Condition.ColumnMatches(
                List.of(Values.encodeInt(STOP)),
                columnId,
                columnId == ScriptedRanges.TAGS ? Values.encodeInt(columnId) : null,
                Operator.EQUAL,
                Collections.singletonList(expectedValue == null ? null : Values.encodeText(expectedValue)));
        return write.withConditions(new Conditions(List.of(condition), List.of(columnId)));
    }

    static Predicate<Message> isRequest(Class<? extends TransactionRequest> type) {
        return message -> type.isInstance(message.request());
    }

    static Predicate<Message> isInRange(int range) {
        return message -> message.range() == range;
    }

    /** Selects the requests of the attempt that the coordinator started as number {@code nonce}, from 0. */
    static Predicate<Message> isOfAttempt(long nonce) {
        return message -> message.request().partId().transactionId().nonce() == nonce;
    }
}
