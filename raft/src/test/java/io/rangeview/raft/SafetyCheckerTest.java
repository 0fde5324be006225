package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SafetyCheckerTest {
    private final SafetyChecker checker = new SafetyChecker(Membership.EMPTY);

    @Test
    void rejectsSecondLeaderOfOneTerm() {
        checker.checkLeader(1, 5);
        checker.checkLeader(2, 6);
        assertThatThrownBy(() -> checker.checkLeader(2, 5)).hasMessageStartingWith("election safety");
    }

    @Test
    void rejectsDifferentEntryOrPredecessorAtOnePosition() {
        checker.checkWrittenEntry(createEntry(1), 1);
        assertThatThrownBy(() -> checker.checkWrittenEntry(createEntry(2), 1)).hasMessageStartingWith("log matching");
        assertThatThrownBy(() -> checker.checkWrittenEntry(createEntry(1), 0)).hasMessageStartingWith("log matching");
    }

    @Test
    void rejectsDifferentAppliedEntry() {
        checker.checkAppliedEntry(1, createEntry(1));
        assertThatThrownBy(() -> checker.checkAppliedEntry(2, createEntry(2)))
                .hasMessageStartingWith("state machine safety");
    }

    @Test
    void rejectsReadIndexBelowEarlierCommit() {
        assertThatThrownBy(() -> checker.checkReadIndex(1, 10, 9)).hasMessageStartingWith("linearizable reads");
    }

    private static Entry createEntry(int payload) {
        return new Entry(1, 2, EntryType.COMMAND, new byte[] {(byte) payload});
    }
}
