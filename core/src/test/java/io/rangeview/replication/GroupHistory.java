package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The entries that any replica of one group has applied. Every replica must apply the same ones. */
final class GroupHistory {
    private final List<Entry> entries = new ArrayList<>();

    long getLastIndex() {
        return entries.size();
    }

    void checkAppliedEntry(Entry entry) {
        if (entry.index() == entries.size() + 1) {
            entries.add(entry);
            return;
        }
        Entry expected = entries.get((int) entry.index() - 1);
        assertThat(entry.term() == expected.term() && Arrays.equals(entry.payload(), expected.payload()))
                .as("all replicas apply the same entry at index %d", entry.index())
                .isTrue();
    }
}
