package io.rangeview.table.edit;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.Values;
import io.rangeview.table.read.ListUpdateResolver;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.ListEdit;
import io.rangeview.table.row.ListHistory;
import io.rangeview.table.row.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Edits a list so that the writes of one client take effect in the order of their driver timestamps, in whatever order they reach the
 * log. <em>Later</em> means of the same client and with a higher timestamp; an element that another client has inserted since such a write
 * counts as later too. The list's {@link ListHistory} tells which elements and edits are later.
 *
 * <ul>
 *   <li>An append goes before the first later appended element, and a prepend after the last later prepended one. An assignment goes
 *       between the prepended and the appended elements that survive it.
 *   <li>No value is inserted that a later write has removed.
 *   <li>An index counts no element that a later write has inserted.
 *   <li>A write is refused if it would have moved an element that a later write has named by index, or if it has an index and a later
 *       write has removed elements ({@link ListWrite#conflictsWith}). The list no longer has the state in which both are defined.
 *   <li>A write is refused if it cannot be told whether a higher timestamp is later, or the client's clock has stepped back.
 *   <li>Another attempt of an idempotent write succeeds if it changes no value, and otherwise times out.
 * </ul>
 *
 * <p>The edits of other clients keep their effect on the elements that they found. From format 8 on, one that follows a later write is later too: no value that it
 * has removed is inserted, and a write that replaces the elements which it has deleted by index is refused. See journal/design/list-order.md.
 */
final class OrderedListEditor extends ListEditor {
    /** The fifth byte of the key of a moved element. That of a moved copy is higher. */
    private static final int PREPENDED_TAG = 0;

    private static final int APPENDED_TAG = 1;

    /** The stamp of the current write with its driver timestamp, which a conditional write does not store; null without one. */
    private final @Nullable Stamp driverStamp;

    private final long leaderTimeMicros;
    private final boolean followsOtherEdits;
    private final ListEditLog log = new ListEditLog();
    private final ListWrite write;

    /** By stored index, as in {@link ListHistory#insertions}. */
    private final Int2ObjectHashMap<Stamp> insertionStamps = new Int2ObjectHashMap<>();

    /** The stored elements before this index were prepended. */
    private int storedPrependedCount;

    /** The order of the statements without {@code USING TIMESTAMP}, from the first that edits the list. */
    private @Nullable WriteOrder driverOrder;

    private List<ListEdit> laterEdits = List.of();
    private Set<Long> laterRemovedHashes = Set.of();

    /** The edits of other clients that have removed values or elements; empty before format 8. */
    private List<ListEdit> otherEdits = List.of();

    /** The earliest log time of a later write that the list shows. */
    private long firstLaterMicros = Long.MAX_VALUE;

    /** The order of a write that has no timestamp at all, from its first update on; null before format 8. */
    private @Nullable WriteOrder anonymousOrder;

    private final BitSet laterIndexes = new BitSet(0);
    private @Nullable Visible visible;

    /** The arguments of {@link #trackCopiedElement}. */
    private final IntArrayList copyIndexes = new IntArrayList();

    /** Whether the write loses to an assignment or deletion of the list, so that it has no effect on it. */
    private boolean isSuperseded;

    /** Whether it deletes an element by index that another client has replaced since the write was overtaken. */
    private boolean deletesReplacedElement;

    /** Whether the list has a higher timestamp of the client, whose write may or may not be later. */
    private boolean hasUnorderedWrite;

    private int maxNamedIndex = -1;
    private boolean mayNameOwnElement;

    /** The stored elements that an index of the write counts, and their stored indexes. */
    private record Visible(int[] indexes, List<byte[]> values) {}

    OrderedListEditor(Column column, WriteTimestamp timestamp, long leaderTimeMicros, boolean followsOtherEdits) {
        super(column);
        this.followsOtherEdits = followsOtherEdits;
        this.leaderTimeMicros = leaderTimeMicros;
        this.write = new ListWrite(type);
        this.driverStamp = timestamp.source() == WriteTimestamp.Source.DRIVER
                ? new Stamp(
                        timestamp.micros(), StampOrigin.createOrigin(timestamp.writerId(), leaderTimeMicros), 0, true)
                : null;
    }

    @Override
    void loadElements(byte @Nullable [] value, ElementStamps stamps, long nowMicros) {
        super.loadElements(value, stamps, nowMicros);
        ListHistory history = stamps.listHistory();
        log.loadEdits(history, nowMicros);
        int index = 0;
        int liveCount = 0;
        for (ListHistory.Insertion insertion : history.insertions()) {
            liveCount += countLiveElements(stamps, index, insertion.index());
            index = insertion.index();
            if (countLiveElements(stamps, index, index + 1) == 1) {
                insertionStamps.put(liveCount, insertion.stamp());
            }
        }
        storedPrependedCount = countLiveElements(stamps, 0, history.prependedCount());
    }

    @Override
    void assignValue(byte @Nullable [] value, WriteOrder order, Stamp valueStamp) {
        boolean isOrdered = trackOrder(order);
        super.assignValue(value, order, valueStamp);
        // An edit with the write's timestamp may be its first attempt.
        log.removeMatchingEdits(stamp -> stamp.micros() != valueStamp.micros() && isReplaced(stamp, order));
        if (isOrdered) {
            write.addAssignment(value);
        }
    }

    @Override
    void removeElements(WriteOrder order) {
        if (order.withoutRefusal().beatsColumnDeletion(deletion)
                && log.listLaterEdits(order).stream().anyMatch(edit -> edit.hasAnyFlag(ListEdit.USES_INDEX))) {
            order.refuseListWrite();
        }
        super.removeElements(order);
        if (hasReplacedSurvivor(order)) {
            order.refuseListWrite();
        }
        log.removeMatchingEdits(stamp -> isReplaced(stamp, order));
    }

    @Override
    void startStatement(List<ElementUpdate> updates, WriteOrder order) {
        super.startStatement(updates, order);
        if (trackOrder(order)) {
            updates.forEach(write::addUpdate);
        } else if (followsOtherEdits
                && driverStamp == null
                && order.timestamp().source() == WriteTimestamp.Source.NONE) {
            anonymousOrder = order;
            updates.forEach(write::addUpdate);
        }
    }

    @Override
    List<ElementUpdate> resolveUpdates(List<ElementUpdate> updates, WriteOrder order, Consumer<String> errorHandler) {
        if (updates.stream().noneMatch(OrderedListEditor::namesIndex) || !trackOrder(order)) {
            return super.resolveUpdates(updates, order, errorHandler);
        }
        if (isSuperseded && !order.beatsColumnDeletion(deletion)) {
            return List.of();
        }
        Visible counted = findVisibleElements();
        List<ElementUpdate> resolvedUpdates = new ArrayList<>(1);
        for (ElementUpdate update :
                ListUpdateResolver.resolveUpdates(column, counted.values(), updates, errorHandler)) {
            if (namesIndex(update)) {
                int index = counted.indexes()[getIndex(update)];
                maxNamedIndex = Math.max(maxNamedIndex, index);
                deletesReplacedElement |= update.value() == null
                        && !isReplaced(requireNonNull(storedElements).getStamp(index), order);
                resolvedUpdates.add(
                        new ElementUpdate(column.id(), update.kind(), Values.encodeInt(index), update.value()));
            } else {
                resolvedUpdates.add(update);
            }
        }
        mayNameOwnElement |= mayNameAppendedElement(updates, counted.indexes().length);
        return resolvedUpdates;
    }

    @Override
    boolean isRemovedLater(byte[] value, WriteOrder order) {
        if ((laterRemovedHashes.isEmpty() && otherEdits.isEmpty())
                || order.timestamp().source() != WriteTimestamp.Source.DRIVER) {
            return false;
        }
        long hash = ListWrite.hashValue(type, value);
        return laterRemovedHashes.contains(hash)
                || hasLaterOtherEdit(edit -> edit.removedHashes().contains(hash), order);
    }

    @Override
    void trackCopiedElement(int index) {
        copyIndexes.addInt(index);
    }

    /** @throws RequestException if the write is refused */
    @Override
    @Nullable
    Result buildResult() {
        if (!copyIndexes.isEmpty() && copyIndexes.intStream().anyMatch(index -> index >= 0)) {
            getCopiedElements().moveNewElements(copyIndexes, elements);
            copyIndexes.clear();
        }
        if (anonymousOrder != null) {
            Stamp stamp = new Stamp(
                    anonymousOrder.createTombstoneStamp().micros(),
                    StampOrigin.createOrigin(0, leaderTimeMicros),
                    0,
                    true);
            ListEdit edit = write.createEdit(stamp, ListEdit.NO_BARRIER);
            if (edit != null) {
                log.addEdit(edit, leaderTimeMicros);
            }
        }
        WriteOrder order = driverOrder;
        if (order == null || isSuperseded) {
            return super.buildResult();
        }
        boolean movesElements = moveNewElements();
        ListEdit edit = write.createEdit(requireNonNull(driverStamp), findBarrierMicros());
        boolean isPlain = order.timestamp().source() == WriteTimestamp.Source.DRIVER;
        boolean isStoredAttempt = isPlain && edit != null && log.containsAttempt(edit);
        if (!isStoredAttempt) {
            log.forgetAttempts(driverStamp);
            if (edit != null) {
                log.addEdit(edit, leaderTimeMicros);
            }
        }
        Result result = super.buildResult();
        if (isStoredAttempt || laterEdits.stream().anyMatch(write::mayBeSummarizedBy)) {
            if (!Arrays.equals(result == null ? null : result.value(), getStoredValue())) {
                order.refusePossibleAttempt();
            }
        } else if (hasUnorderedWrite) {
            order.refuseUnorderedListWrite();
        } else if (conflictsWithLaterEdits(order) || (movesElements && order.hasLaterCondition())) {
            order.refuseListWrite();
        }
        return result;
    }

    @Override
    ListHistory buildHistory() {
        HistoryBuilder history = new HistoryBuilder();
        boolean isConditional = driverOrder != null && driverOrder.timestamp().source() == WriteTimestamp.Source.NONE;
        for (Map.Entry<byte[], Element> entry : elements.entrySet()) {
            byte[] key = entry.getKey();
            int index = ByteBuffer.wrap(key).getInt();
            boolean isMoved = key.length > Integer.BYTES;
            history.addStoredElements(isMoved ? index + 1 : index);
            Element element = entry.getValue();
            if (element.value() == null) {
                continue;
            }
            boolean isPrepended = index < storedPrependedCount && !(isMoved && key[Integer.BYTES] == APPENDED_TAG);
            if (isMoved || index < 0 || index >= countStoredElements()) {
                history.addElement(isPrepended, isConditional ? driverStamp : null);
            } else {
                history.addElement(
                        isPrepended,
                        element.stamp().isOfCurrentWrite() ? getInsertionStamp(index) : insertionStamps.get(index));
            }
        }
        history.addStoredElements(countStoredElements());
        return log.buildHistory(history.prependedCount, history.insertions);
    }

    /** Returns whether {@code order} is that of a statement with a driver timestamp. The first one finds the later writes. */
    private boolean trackOrder(WriteOrder order) {
        if (driverStamp == null || order.timestamp().source() == WriteTimestamp.Source.EXPLICIT) {
            return false;
        }
        if (driverOrder == null) {
            driverOrder = order;
            isSuperseded = !order.withoutRefusal().beatsColumnDeletion(deletion)
                    && !requireNonNull(deletion).isOfCurrentWrite();
            laterEdits = log.listLaterEdits(order);
            laterRemovedHashes = laterEdits.stream()
                    .flatMap(edit -> edit.removedHashes().stream())
                    .collect(Collectors.toSet());
            hasUnorderedWrite = log.hasUnorderedEdit(order);
            otherEdits = followsOtherEdits ? log.listOtherEdits(driverStamp) : List.of();
            laterEdits.stream()
                    .filter(edit -> !edit.hasAnyFlag(ListEdit.IS_SUMMARY))
                    .forEach(edit -> addLaterStamp(edit.stamp(), order));
            for (int index = 0; index < countStoredElements(); index++) {
                Stamp stamp = getInsertionStamp(index);
                hasUnorderedWrite |= order.isUnorderedWithOwnWrite(stamp);
                if (order.isBeforeOwnWrite(stamp) || order.isBeforeOtherWrite(stamp)) {
                    laterIndexes.set(index);
                    addLaterStamp(stamp, order);
                }
            }
        }
        return true;
    }

    private void addLaterStamp(Stamp stamp, WriteOrder order) {
        firstLaterMicros = Math.min(firstLaterMicros, order.getLogMicros(stamp));
    }

    /** Only the list tells the order once the range has evicted the later write. Otherwise the range does, which also knows the positions of batches. */
    private boolean hasLaterOtherEdit(Predicate<ListEdit> isMatch, WriteOrder order) {
        Overtake overtake = order.overtake();
        boolean isEvicted = overtake == null || overtake.isEstimate();
        return otherEdits.stream()
                .filter(isMatch)
                .anyMatch(edit -> order.isBeforeOtherWrite(edit.stamp())
                        || (isEvicted && order.getLogMicros(edit.stamp()) > firstLaterMicros));
    }

    private Visible findVisibleElements() {
        if (visible == null) {
            int[] indexes = IntStream.range(0, countStoredElements())
                    .filter(index -> !laterIndexes.get(index))
                    .toArray();
            visible = new Visible(indexes, storedElements == null ? List.of() : storedElements.listValues(indexes));
        }
        return visible;
    }

    /** An index counts the earlier updates of its statement. */
    private static boolean mayNameAppendedElement(List<ElementUpdate> updates, int visibleCount) {
        return updates.stream().anyMatch(update -> update.kind() == ElementUpdate.Kind.ADD)
                && updates.stream()
                        .anyMatch(update -> update.kind() == ElementUpdate.Kind.REMOVE
                                || (namesIndex(update)
                                        && (update.value() == null || getIndex(update) >= visibleCount)));
    }

    /** Returns the {@link ListEdit#barrierMicros} of the write. */
    private long findBarrierMicros() {
        Stamp ownStamp = requireNonNull(driverStamp);
        long barrierMicros = mayNameOwnElement ? ownStamp.micros() : ListEdit.NO_BARRIER;
        for (int index = storedPrependedCount; index <= maxNamedIndex; index++) {
            Stamp stamp = getInsertionStamp(index);
            if (StampOrigin.getWriterBits(stamp.origin()) == StampOrigin.getWriterBits(ownStamp.origin())) {
                barrierMicros = Math.max(barrierMicros, stamp.micros());
            }
        }
        return barrierMicros;
    }

    private boolean conflictsWithLaterEdits(WriteOrder order) {
        boolean hasLaterPrepend = laterIndexes.previousSetBit(storedPrependedCount - 1) >= 0;
        // Its index would follow the other client's removal, but precede a later prepend or index.
        boolean followsOtherRemoval = visible != null
                && (hasLaterPrepend || hasLaterEdit(ListEdit.SETS_INDEX))
                && log.hasRemoval(order::isBeforeOtherWrite);
        // The later index may have named that element, which the append would move.
        boolean precedesOtherAppend = write.appends()
                && hasLaterEdit(ListEdit.USES_INDEX)
                && laterIndexes.stream()
                        .anyMatch(index ->
                                index >= storedPrependedCount && !order.isBeforeOwnWrite(getInsertionStamp(index)));
        return deletesReplacedElement
                || precedesOtherAppend
                || followsOtherRemoval
                || (order.timestamp().source() == WriteTimestamp.Source.DRIVER
                        && hasLaterOtherEdit(write::conflictsWithOtherEdit, order))
                || (write.clears() && hasReplacedSurvivor(order))
                || laterEdits.stream()
                        .anyMatch(later ->
                                write.conflictsWith(later, order.timestamp().micros(), hasLaterPrepend));
    }

    /** Returns whether an element survives an assignment or deletion only because it has been replaced since the write was overtaken. */
    private boolean hasReplacedSurvivor(WriteOrder order) {
        return insertionStamps.entrySet().stream()
                .anyMatch(insertion -> !requireNonNull(storedElements).isRemoved(insertion.getKey())
                        && order.isOvertaken()
                        && isReplaced(insertion.getValue(), order));
    }

    /** Moves the inserted elements inside those that later writes have inserted, and returns whether there were any. */
    private boolean moveNewElements() {
        int count = countStoredElements();
        int prependIndex = laterIndexes.previousSetBit(storedPrependedCount - 1) + 1;
        int firstLaterIndex = laterIndexes.nextSetBit(storedPrependedCount);
        int appendIndex = firstLaterIndex < 0 ? count : firstLaterIndex;
        if (write.clears()) {
            prependIndex = hasSurvivor(0, storedPrependedCount) ? storedPrependedCount : 0;
            appendIndex = hasSurvivor(storedPrependedCount, count) ? storedPrependedCount : count;
        }
        boolean movesPrepended = write.prepends() && prependIndex > 0;
        boolean movesAppended = write.appends() && appendIndex < count;
        Map<byte[], Element> movedElements = new TreeMap<>(Arrays::compareUnsigned);
        if (movesPrepended) {
            takeElements(elements.headMap(Values.encodeInt(0)), prependIndex, PREPENDED_TAG, movedElements);
        }
        if (movesAppended) {
            takeElements(elements.tailMap(Values.encodeInt(count)), appendIndex, APPENDED_TAG, movedElements);
        }
        elements.putAll(movedElements);
        return !movedElements.isEmpty();
    }

    /** Moves {@code newElements} to {@code output}, with keys that precede the stored element at {@code nextIndex}. */
    private static void takeElements(
            Map<byte[], Element> newElements, int nextIndex, int tag, Map<byte[], Element> output) {
        newElements.forEach((key, element) -> output.put(
                new ByteWriter(1 + 2 * Integer.BYTES)
                        .writeInt(nextIndex - 1)
                        .writeByte(tag)
                        .writeRaw(key)
                        .finishArray(),
                element));
        newElements.clear();
    }

    private boolean hasLaterEdit(int flags) {
        return laterEdits.stream().anyMatch(later -> later.hasAnyFlag(flags));
    }

    private boolean hasSurvivor(int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .anyMatch(index -> !requireNonNull(storedElements).isRemoved(index));
    }

    private Stamp getInsertionStamp(int index) {
        Stamp stamp = insertionStamps.get(index);
        return stamp != null ? stamp : requireNonNull(storedElements).getStamp(index);
    }

    private byte @Nullable [] getStoredValue() {
        return countStoredElements() == 0
                ? null
                : requireNonNull(storedElements).getCollection();
    }

    private int countLiveElements(ElementStamps stamps, int startIndex, int endIndex) {
        int liveCount = 0;
        for (Stamp stamp : stamps.valueStamps().subList(startIndex, endIndex)) {
            liveCount += requireNonNull(stamp).isExpired(leaderTimeMicros) ? 0 : 1;
        }
        return liveCount;
    }

    /** A stamp of the history holds no value, so it refuses no write. */
    private static boolean isReplaced(Stamp stamp, WriteOrder order) {
        return order.withoutRefusal().overrides(stamp);
    }

    private static boolean namesIndex(ElementUpdate update) {
        return update.kind() == ElementUpdate.Kind.SET;
    }

    private static int getIndex(ElementUpdate update) {
        return (int) Values.decodeInteger(requireNonNull(update.key()));
    }

    /** Takes the elements of the new list in their order. */
    private final class HistoryBuilder {
        final List<ListHistory.Insertion> insertions = new ArrayList<>(0);
        int prependedCount;
        private int elementCount;
        private int nextStoredIndex;

        /** Adds the remaining stored elements before {@code endIndex} that no operation has concerned. */
        void addStoredElements(int endIndex) {
            for (; nextStoredIndex < Math.min(endIndex, countStoredElements()); nextStoredIndex++) {
                if (!requireNonNull(storedElements).isRemoved(nextStoredIndex)) {
                    addElement(nextStoredIndex < storedPrependedCount, insertionStamps.get(nextStoredIndex));
                }
            }
        }

        void addElement(boolean isPrepended, @Nullable Stamp insertionStamp) {
            if (insertionStamp != null) {
                insertions.add(new ListHistory.Insertion(elementCount, insertionStamp));
            }
            prependedCount += isPrepended ? 1 : 0;
            elementCount++;
        }
    }
}
