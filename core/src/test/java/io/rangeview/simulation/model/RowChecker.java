package io.rangeview.simulation.model;

import io.rangeview.schema.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the history of one row.
 *
 * <p>Writes and current reads must be linearizable (P1, I1, I2, I3, serial view reads). The checker replays their
 * starts and ends in time order, and keeps every configuration that some order of the operations in progress allows. An
 * operation that ends discards the configurations in which it has not taken effect.
 *
 * <p>Any other view read must match a state that the row may have had from 10 s before the read until its end (P2, P5,
 * I8). A read of an incomplete range fails this, because it claims that a row is absent.
 */
final class RowChecker {
    private static final long MAX_STALENESS_NANOS = 10_000_000_000L;

    /** The row's state, and a bit for each slot of {@link #pending} whose operation has taken effect. */
    private record Configuration(RowState state, long doneSlots) {}

    private record Event(long timeNanos, boolean isEnd, Object operation) {}

    private record ProjectionKey(RowState state, int tableId) {}

    private record Projection(@Nullable ModelRow row, byte[] key, byte[] storedKey) {}

    private final int rowNumber;
    private final List<ModelWrite> writes;
    private final List<Loss> losses;
    private final List<ModelRead> reads;
    private final List<@Nullable Object> pending = new ArrayList<>();
    private final NavigableMap<Long, Set<RowState>> possibleStatesByTime = new TreeMap<>();
    private final Map<ProjectionKey, Projection> projections = new HashMap<>();
    private Set<Configuration> configurations;
    private boolean isLinearizable;

    RowChecker(int rowNumber, List<ModelWrite> writes, List<Loss> losses, List<ModelRead> reads) {
        this.rowNumber = rowNumber;
        this.writes = writes;
        this.losses = losses;
        this.reads = reads;
        configurations = Set.of(new Configuration(RowState.createEmpty(rowNumber), 0));
        possibleStatesByTime.put(Long.MIN_VALUE, getPossibleStates());
    }

    /** Throws {@link Violation} for a current read that no order of the writes explains. */
    void checkLinearizability() {
        for (Event event : listEvents()) {
            if (event.operation() instanceof Loss loss) {
                applyLoss(loss);
            } else if (event.isEnd()) {
                endOperation(event.operation());
            } else {
                startOperation(event.operation());
            }
            Set<RowState> states = getPossibleStates();
            if (!states.equals(possibleStatesByTime.lastEntry().getValue())) {
                // One nanosecond apart, so that simultaneous events do not overwrite each other's states.
                possibleStatesByTime.put(Math.max(event.timeNanos(), possibleStatesByTime.lastKey() + 1), states);
            }
        }
        isLinearizable = true;
    }

    int getRowNumber() {
        return rowNumber;
    }

    boolean isLinearizable() {
        return isLinearizable;
    }

    private List<Event> listEvents() {
        List<Event> events = new ArrayList<>();
        for (ModelWrite write : writes) {
            if (write.getOutcome() != ModelWrite.Outcome.NOT_APPLIED) {
                events.add(new Event(write.getStartNanos(), false, write));
            }
            if (write.getOutcome() == ModelWrite.Outcome.APPLIED) {
                events.add(new Event(write.getEndNanos(), true, write));
            }
        }
        losses.forEach(loss -> events.add(new Event(loss.timeNanos(), false, loss)));
        byte[] baseKey = null;
        for (ModelRead read : reads) {
            if (baseKey == null && !read.table().isView()) {
                baseKey = Shipments.encodeRowKey(read.table(), rowNumber);
            }
            // A base read of other keys matches every state, because ModelRead has checked its rows' keys.
            if (read.isCurrent() && (read.table().isView() || read.keys().contains(baseKey))) {
                events.add(new Event(read.startNanos(), false, read));
                events.add(new Event(read.endNanos(), true, read));
            }
        }
        events.sort(Comparator.comparingLong(Event::timeNanos).thenComparing(Event::isEnd));
        return events;
    }

    private void startOperation(Object operation) {
        if (!pending.contains(null)) {
            pending.add(null);
        }
        if (pending.size() > Long.SIZE) {
            throw new IllegalStateException("more than " + Long.SIZE + " concurrent operations on row " + rowNumber);
        }
        pending.set(pending.indexOf(null), operation);
        expandConfigurations();
    }

    private void expandConfigurations() {
        Deque<Configuration> unexpanded = new ArrayDeque<>(configurations);
        configurations = new HashSet<>();
        while (!unexpanded.isEmpty()) {
            Configuration configuration = markMatchingReads(unexpanded.remove());
            if (!configurations.add(configuration)) {
                continue;
            }
            for (int slot = 0; slot < pending.size(); slot++) {
                if (pending.get(slot) instanceof ModelWrite write && !isDone(configuration, slot)) {
                    unexpanded.add(new Configuration(
                            configuration.state().apply(write), configuration.doneSlots() | (1L << slot)));
                }
            }
        }
    }

    /** A read changes nothing, so letting it take effect at the first matching state loses no linearization. */
    private Configuration markMatchingReads(Configuration configuration) {
        long doneSlots = configuration.doneSlots();
        for (int slot = 0; slot < pending.size(); slot++) {
            if (pending.get(slot) instanceof ModelRead read && matches(read, configuration.state())) {
                doneSlots |= 1L << slot;
            }
        }
        return new Configuration(configuration.state(), doneSlots);
    }

    private void endOperation(Object operation) {
        int slot = pending.indexOf(operation);
        Set<Configuration> remaining = new HashSet<>();
        for (Configuration configuration : configurations) {
            if (isDone(configuration, slot)) {
                remaining.add(new Configuration(configuration.state(), configuration.doneSlots() & ~(1L << slot)));
            }
        }
        if (remaining.isEmpty()) {
            throw createViolation("is not linearizable", (ModelRead) operation, getPossibleStates());
        }
        pending.set(slot, null);
        configurations = remaining;
    }

    /** Returns the latest time up to {@code maxNanos}, and within 10 s of the read, at which the row may have matched. */
    long findLastMatch(ModelRead read, long maxNanos) {
        long minNanos = read.startNanos() - MAX_STALENESS_NANOS;
        long timeNanos = maxNanos;
        while (timeNanos >= minNanos) {
            Map.Entry<Long, Set<RowState>> interval = possibleStatesByTime.floorEntry(timeNanos);
            for (RowState state : interval.getValue()) {
                if (matches(read, state) || mayReplaceWithCurrentRow(read, state, interval.getKey())) {
                    return timeNanos;
                }
            }
            timeNanos = Math.max(interval.getKey(), minNanos) - 1;
        }
        if (maxNanos == read.endNanos()) {
            throw createViolation("matches no state of the last 10 s", read, listStates(minNanos, maxNanos));
        }
        findLastMatch(read, read.endNanos());
        throw createViolation(
                "matches no state that coexisted with the read's other rows of its base range, which are from "
                        + maxNanos / 1e9 + " s or earlier",
                read,
                listStates(minNanos, maxNanos));
    }

    /** Throws {@link Violation} if the row stayed within the keys of {@code read}, and is not on exactly one of its pages. */
    void checkPages(PagedRead read) {
        ModelRead lastPage = read.pages().getLast();
        long minNanos = read.pages().getFirst().startNanos() - (read.isSerial() ? 0 : MAX_STALENESS_NANOS);
        long pageCount = read.pages().stream()
                .filter(page -> page.rows().containsKey(rowNumber))
                .count();
        if (pageCount != 1
                && streamStates(minNanos, lastPage.endNanos())
                        .allMatch(state -> read.keys()
                                .contains(getProjection(state, lastPage.table()).key()))) {
            throw createViolation(
                    "stayed in its partition from " + minNanos / 1e9 + " s, but is on " + pageCount + " pages",
                    lastPage,
                    listStates(minNanos, lastPage.endNanos()));
        }
    }

    /**
     * Returns whether a view that holds {@code state}, which is from {@code timeNanos}, may have answered with the row as it was during the
     * read. That requires a referenced value which a later write has replaced.
     */
    private boolean mayReplaceWithCurrentRow(ModelRead read, RowState state, long timeNanos) {
        Table view = read.table();
        ModelWrite valueWrite = state.lastWrites().get(Shipments.MANIFEST);
        return valueWrite != null
                && valueWrite.hasLargeValue()
                && view.view().referencesLargeCells()
                && view.findColumn(Shipments.MANIFEST) != null
                && mayBeReplaced(valueWrite, timeNanos, read.endNanos())
                && streamStates(read.startNanos(), read.endNanos()).anyMatch(current -> matches(read, current));
    }

    private boolean mayBeReplaced(ModelWrite valueWrite, long minNanos, long maxNanos) {
        return losses.stream().anyMatch(loss -> loss.mayErase(valueWrite))
                || writes.stream()
                        .anyMatch(write -> !Objects.equals(
                                        write.getValue(Shipments.MANIFEST), valueWrite.getValue(Shipments.MANIFEST))
                                && write.isWriting(Shipments.MANIFEST)
                                && write.overrides(valueWrite)
                                && write.getOutcome() != ModelWrite.Outcome.NOT_APPLIED
                                && write.getStartNanos() <= maxNanos
                                && write.getEndNanos() >= minNanos);
    }

    private void applyLoss(Loss loss) {
        Set<Configuration> rewound = new HashSet<>();
        for (RowState state : listStates(loss.sinceNanos(), Long.MAX_VALUE)) {
            configurations.forEach(configuration -> rewound.add(new Configuration(state, configuration.doneSlots())));
        }
        configurations = rewound;
        expandConfigurations();
    }

    private Set<RowState> listStates(long minNanos, long maxNanos) {
        return streamStates(minNanos, maxNanos).collect(Collectors.toSet());
    }

    private Stream<RowState> streamStates(long minNanos, long maxNanos) {
        return possibleStatesByTime
                .subMap(possibleStatesByTime.floorKey(minNanos), true, maxNanos, true)
                .values()
                .stream()
                .flatMap(Set::stream);
    }

    private boolean matches(ModelRead read, RowState state) {
        Projection projection = getProjection(state, read.table());
        ModelRow expected = read.keys().contains(read.hasStoredKeys() ? projection.storedKey() : projection.key())
                ? projection.row()
                : null;
        return Objects.equals(read.rows().get(rowNumber), expected);
    }

    private Projection getProjection(RowState state, Table table) {
        return projections.computeIfAbsent(new ProjectionKey(state, table.id()), _ -> project(state, table));
    }

    private static Projection project(RowState state, Table table) {
        ModelRow row = state.project(table);
        return row == null
                ? new Projection(null, new byte[0], new byte[0])
                : new Projection(row, row.encodeKey(table), row.encodeStoredKey(table));
    }

    private Set<RowState> getPossibleStates() {
        return configurations.stream().map(Configuration::state).collect(Collectors.toSet());
    }

    private static boolean isDone(Configuration configuration, int slot) {
        return (configuration.doneSlots() & (1L << slot)) != 0;
    }

    private Violation createViolation(String problem, ModelRead read, Set<RowState> allowed) {
        StringBuilder message = new StringBuilder("row (" + rowNumber / Shipments.STOP_COUNT + ", "
                + rowNumber % Shipments.STOP_COUNT + ") " + problem + ": " + read.describe(rowNumber));
        allowed.stream()
                .map(state -> "\n  allowed: " + state.project(read.table()))
                .distinct()
                .sorted()
                .limit(8)
                .forEach(message::append);
        List<ModelWrite> earlierWrites = writes.stream()
                .filter(write -> write.getStartNanos() <= read.endNanos())
                .toList();
        earlierWrites.stream()
                .skip(Math.max(0, earlierWrites.size() - 8))
                .forEach(write -> message.append("\n  ").append(write));
        return new Violation(message.toString(), read.endNanos());
    }

    /** A wrong answer that a client got at {@code timeNanos}. */
    static final class Violation extends AssertionError {
        private static final long serialVersionUID = 1;

        private final long timeNanos;

        Violation(String message, long timeNanos) {
            super(message);
            this.timeNanos = timeNanos;
        }

        long getTimeNanos() {
            return timeNanos;
        }
    }
}
