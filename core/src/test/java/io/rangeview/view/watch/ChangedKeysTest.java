package io.rangeview.view.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangedKeysTest {
    private static final int MAX_MINIMUM_BYTES = 600;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ChangedKeys keys = new ChangedKeys(7);
    private final SequencedMap<String, Long> expectedSequences = new LinkedHashMap<>();

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 1", "40, 3000", "2000, 4"})
    void equalsAnOrderedMapWithinItsMemoryBoundWhileItGrowsAndShrinks(int keyCount, int maxPaddingLength) {
        long sequence = 0;
        for (int step = 0; step < 20_000; step++) {
            boolean isGrowing = step / 2500 % 2 == 0;
            if (expectedSequences.isEmpty() || random.nextInt(10) < (isGrowing ? 9 : 2)) {
                sequence += 1 + random.nextInt(2);
                putKey(createKey(random.nextInt(keyCount), maxPaddingLength), sequence);
            } else {
                Map.Entry<String, Long> first = expectedSequences.pollFirstEntry();
                assertThat(keys.getFirstSequence()).isEqualTo(first.getValue());
                assertThat(keys.removeFirstKey()).isEqualTo(first.getKey().length());
            }

            assertThat(keys.isEmpty()).isEqualTo(expectedSequences.isEmpty());
            assertThat(keys.countArrayBytes()).isLessThanOrEqualTo(MAX_MINIMUM_BYTES + sumMaxBytes());
            assertListsChanges(Math.max(0, sequence + 1 - random.nextInt(1 << random.nextInt(13))), random.nextInt(20));
        }
    }

    private static String createKey(int number, int maxPaddingLength) {
        return number == 0 ? "" : number + "x".repeat(number % 7 * maxPaddingLength / 6);
    }

    private void putKey(String key, long sequence) {
        byte[] bytes = key.getBytes(StandardCharsets.US_ASCII);
        assertThat(keys.containsKey(bytes)).isEqualTo(expectedSequences.containsKey(key));
        keys.putKey(bytes, sequence);
        expectedSequences.putLast(key, sequence);
    }

    private long sumMaxBytes() {
        return expectedSequences.keySet().stream()
                .mapToLong(key -> ChangedKeys.countMaxBytes(key.length()))
                .sum();
    }

    private void assertListsChanges(long startSequence, int maxCount) {
        List<Map.Entry<String, Long>> changes = keys.listChanges(startSequence, maxCount).stream()
                .map(change -> Map.entry(new String(change.key(), StandardCharsets.US_ASCII), change.sequence()))
                .toList();
        assertThat(changes)
                .isEqualTo(expectedSequences.entrySet().stream()
                        .filter(entry -> entry.getValue() > startSequence)
                        .limit(maxCount)
                        .toList());
    }
}
