package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import java.util.List;

/**
 * What a {@link RaftLog} holds for one group: the entries in {@code (baseIndex, lastIndex]}.
 *
 * @param baseTerm the term of the entry at {@code baseIndex}
 * @param termStarts the first held index of each term, in ascending order
 * @param membershipEntries the held entries of type {@code MEMBERSHIP}, in ascending order
 */
public record StoredGroup(
        StoredHardState hardState,
        long baseIndex,
        long baseTerm,
        long lastIndex,
        List<TermStart> termStarts,
        List<Entry> membershipEntries) {

    /** The state of a group that was never written. */
    public static final StoredGroup EMPTY = new StoredGroup(StoredHardState.INITIAL, 0, 0, 0, List.of(), List.of());

    /** Entries from {@code index} up to the next start have {@code term}. */
    public record TermStart(long index, long term) {}
}
