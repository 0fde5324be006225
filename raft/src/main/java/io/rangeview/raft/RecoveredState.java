package io.rangeview.raft;

import java.util.List;

/**
 * What a replica's disk holds at start: the hard state and the entries in {@code (base.index, lastIndex]}.
 *
 * @param termStarts the first held entry of each term, in ascending order
 * @param membershipEntries the held entries of type {@link EntryType#MEMBERSHIP}, in ascending order
 */
public record RecoveredState(
        HardState hardState,
        LogPosition base,
        long lastIndex,
        List<LogPosition> termStarts,
        List<Entry> membershipEntries) {

    public static final RecoveredState EMPTY =
            new RecoveredState(HardState.INITIAL, new LogPosition(0, 0), 0, List.of(), List.of());
}
