package io.rangeview.view.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.schema.Values;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionWatchTest {
    /** A quarter of it holds 10 changes, and another 10 expiries. */
    private final MemoryAccount memory = new MemoryAccount(4 * 10 * 164);

    private final PartitionWatch watch = new PartitionWatch(1, new byte[13], 0, memory);

    @Test
    void listsARepeatedlyChangedKeyOnceAndLast() {
        writeKey(1);
        writeKey(2);
        for (int count = 0; count < 1000; count++) {
            writeKey(1);
        }

        assertThat(listKeys(0, 0)).containsExactly(2L, 1L);
        assertThat(listKeys(2, 0)).containsExactly(1L);
    }

    @Test
    void listsAnUnfinishedWriteAfterEveryPosition() {
        watch.startWrite(3, List.of(Values.encodeInt(7)));

        assertThat(listKeys(watch.getSequence(), 0)).containsExactly(7L);
    }

    @Test
    void refusesOnlyThePositionsBeforeDroppedChanges() {
        for (int key = 1; key <= 12; key++) {
            writeKey(key);
        }

        assertThat(watch.listChanges(1, 0, 100)).isNull();
        assertThat(listKeys(2, 0)).hasSize(10);
        assertThat(memory.getUsedBytes()).isEqualTo(memory.getMaxBytes() / 4);
    }

    @Test
    void keepsTheEarliestExpiriesAndSearchesFromTheFirstDroppedOne() {
        for (int seconds = 30; seconds > 0; seconds--) {
            watch.addExpiry(new PartitionWatch.Expiry(Values.encodeInt(seconds), seconds));
        }

        assertThat(listKeys(0, 2)).containsExactly(1L, 2L);
        assertThat(listKeys(2, 10)).hasSize(8);
        assertThat(watch.listChanges(10, 10, 100).hasAllExpiries()).isTrue();
        assertThat(watch.listChanges(10, 11, 100).hasAllExpiries()).isFalse();

        PartitionWatch.ExpirySearch search = prepareRead(10, 11, 100).search();
        assertThat(search.afterSeconds()).isEqualTo(10);
        assertThat(watch.tryClaimSearch(search)).isTrue();
        assertThat(watch.tryClaimSearch(search)).isFalse();
        assertThat(watch.listChanges(10, 11, 100).hasAllExpiries()).isFalse();
        watch.releaseSearch(search, null);
        assertThat(watch.listChanges(10, 11, 100).hasAllExpiries()).isTrue();
        assertThat(memory.getUsedBytes()).as("bytes of the 10 changes").isEqualTo(memory.getMaxBytes() / 4);

        followForIntervals(10, 17);
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void numbersNoMoreExpiriesThanTheReadCanSend() {
        for (int key = 0; key < 8; key++) {
            watch.addExpiry(new PartitionWatch.Expiry(Values.encodeInt(key), 5));
        }

        assertThat(prepareRead(0, 5, 3).sequence()).isEqualTo(3);
        assertThat(prepareRead(0, 5, 3).sequence()).isEqualTo(3);
        assertThat(prepareRead(2, 5, 3).sequence()).isEqualTo(5);
        assertThat(watch.listChanges(5, 5, 100).hasAllExpiries()).isFalse();
    }

    @Test
    void keepsOnlyTheChangesThatRecentReadsNeedWhileMemoryIsScarce() {
        for (int key = 1; key <= 6; key++) {
            writeKey(key);
        }
        followForIntervals(4, 3);
        assertThat(listKeys(0, 0)).hasSize(6);

        memory.addBytes(memory.getMaxBytes() / 2);
        followForIntervals(4, 3);

        assertThat(watch.listChanges(3, 0, 100)).isNull();
        assertThat(listKeys(4, 0)).containsExactly(5L, 6L);
    }

    private void followForIntervals(long startSequence, int intervalCount) {
        for (int count = 0; count < intervalCount; count++) {
            prepareRead(startSequence, 0, 100);
            watch.advanceAge();
            watch.dropAgedChanges();
        }
    }

    private void writeKey(int key) {
        watch.finishWrite(0, List.of(Values.encodeInt(key)));
    }

    private PartitionWatch.ReadStart prepareRead(long startSequence, long lastSeconds, int maxCount) {
        return watch.prepareRead(0, _ -> false, startSequence, lastSeconds, maxCount);
    }

    private List<Long> listKeys(long startSequence, long lastSeconds) {
        prepareRead(startSequence, lastSeconds, 100);
        return watch.listChanges(startSequence, lastSeconds, 100).changes().stream()
                .map(change -> Values.decodeInteger(change.key()))
                .toList();
    }
}
