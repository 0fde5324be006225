package io.rangeview.simulation.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The writes and reads of the {@link Ledger}'s accounts. The final list of an account states the order in which its writes
 * were applied, so the check needs no search. It requires:
 *
 * <ul>
 *   <li>that each write is in all its accounts or in none, at most once, as its outcome says, and in real-time order;
 *   <li>that a conditional write directly follows the write that it expected;
 *   <li>that each read, and each failed condition, shows a prefix of the list that was current during the request.
 * </ul>
 */
public final class AccountHistory {
    private final List<Append> appends = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();

    /**
     * One write. It is a logged batch if it has several accounts.
     *
     * @param expectedHead null for an unconditional write
     */
    public record Append(int id, List<Integer> accounts, Integer expectedHead, int extraColumnId, Request request) {}

    /**
     * The claim that {@code head} was the last write of {@code account} at some time in the interval.
     *
     * @param row null if only the head is known
     * @param extraColumnId the column of {@code row.extra()}, or {@link Ledger#NONE} if its value is not binding
     */
    private record Observation(
            int account, int head, LedgerRow row, int extraColumnId, long startNanos, long endNanos, String source) {}

    public Append addAppend(List<Integer> accounts, Integer expectedHead, int extraColumnId, long nowNanos) {
        appends.add(new Append(appends.size(), accounts, expectedHead, extraColumnId, new Request(nowNanos)));
        return appends.getLast();
    }

    public void addRow(LedgerRow row, int extraColumnId, long startNanos, long endNanos, String source) {
        observations.add(new Observation(row.id(), row.head(), row, extraColumnId, startNanos, endNanos, source));
    }

    public void addAbsence(int account, long startNanos, long endNanos, String source) {
        observations.add(new Observation(account, Ledger.NONE, null, Ledger.NONE, startNanos, endNanos, source));
    }

    public void addFailedCondition(Append append, int currentHead, long nowNanos) {
        append.request().complete(ModelWrite.Outcome.NOT_APPLIED, nowNanos);
        require(currentHead != append.expectedHead(), "the condition of %s failed on the expected head", append);
        observations.add(new Observation(
                append.accounts().getFirst(),
                currentHead,
                null,
                Ledger.NONE,
                append.request().getStartNanos(),
                nowNanos,
                "the failed condition of " + append));
    }

    /** Throws an {@link AssertionError} unless the history agrees with the final rows. */
    public void check(List<LedgerRow> finalRows) {
        Map<Integer, List<Integer>> entriesByAccount = new TreeMap<>();
        finalRows.forEach(row -> entriesByAccount.put(row.id(), row.entries()));
        entriesByAccount.forEach(this::checkOrder);
        for (Append append : appends) {
            long count = append.accounts().stream()
                    .filter(account ->
                            entriesByAccount.getOrDefault(account, List.of()).contains(append.id()))
                    .count();
            ModelWrite.Outcome outcome = append.request().getOutcome();
            require(count == 0 || count == append.accounts().size(), "%s is in only %s accounts", append, count);
            require(count > 0 || outcome != ModelWrite.Outcome.APPLIED, "%s was lost", append);
            require(count == 0 || outcome != ModelWrite.Outcome.NOT_APPLIED, "%s took effect", append);
        }
        for (Observation observation : observations) {
            checkObservation(observation, entriesByAccount.getOrDefault(observation.account(), List.of()));
        }
    }

    private void checkOrder(int account, List<Integer> entries) {
        Set<Integer> seenIds = new HashSet<>();
        int previousId = Ledger.NONE;
        long latestStartNanos = 0;
        for (int id : entries) {
            require(id >= 0 && id < appends.size(), "account %s has entry %s, which nobody wrote", account, id);
            Append append = appends.get(id);
            require(append.accounts().contains(account), "%s is in account %s", append, account);
            require(seenIds.add(id), "%s was applied twice to account %s", append, account);
            require(
                    append.expectedHead() == null || append.expectedHead() == previousId,
                    "%s was applied after write %s",
                    append,
                    previousId);
            require(append.request().getEndNanos() >= latestStartNanos, "%s follows a later write", append);
            latestStartNanos = Math.max(latestStartNanos, append.request().getStartNanos());
            previousId = id;
        }
    }

    private void checkObservation(Observation observation, List<Integer> entries) {
        int length = entries.indexOf(observation.head()) + 1;
        require(length > 0 || observation.head() == Ledger.NONE, "%s shows a write that was not applied", observation);
        int extra = Ledger.NONE;
        for (int id : entries.subList(0, length)) {
            Append append = appends.get(id);
            require(append.request().getStartNanos() <= observation.endNanos(), "%s shows %s", observation, append);
            extra = append.extraColumnId() == observation.extraColumnId() ? id : extra;
        }
        for (int id : entries.subList(length, entries.size())) {
            Append append = appends.get(id);
            require(append.request().getEndNanos() >= observation.startNanos(), "%s misses %s", observation, append);
        }
        LedgerRow row = observation.row();
        if (row != null) {
            LedgerRow expected = new LedgerRow(
                    row.id(),
                    row.head() % Ledger.OWNER_COUNT,
                    row.head(),
                    entries.subList(0, length),
                    observation.extraColumnId() == Ledger.NONE ? row.extra() : extra);
            require(row.equals(expected), "%s differs from %s", observation, expected);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new AssertionError(String.format(Locale.ROOT, format, arguments));
        }
    }
}
