package io.rangeview.repair;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the hashed cell keys that no row of a scan refers to. Such a key sorts anywhere among the keys of its token, so it may
 * precede or follow its row. If too many are unmatched, it also reports keys that are in use.
 */
final class HashedKeyMatcher {
    private static final int MAX_UNMATCHED_COUNT = 16_384;

    private final NavigableSet<byte[]> storedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private final NavigableSet<byte[]> referencedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private final Consumer<byte[]> unmatchedKeyConsumer;

    HashedKeyMatcher(Consumer<byte[]> unmatchedKeyConsumer) {
        this.unmatchedKeyConsumer = unmatchedKeyConsumer;
    }

    void addStoredKey(byte[] key) {
        matchKey(key, referencedKeys, storedKeys);
    }

    void addReferencedKey(byte[] key) {
        matchKey(key, storedKeys, referencedKeys);
    }

    void reportUnmatchedKeys() {
        storedKeys.forEach(unmatchedKeyConsumer);
        storedKeys.clear();
        referencedKeys.clear();
    }

    private void matchKey(byte[] key, NavigableSet<byte[]> counterparts, NavigableSet<byte[]> unmatchedKeys) {
        if (!counterparts.remove(key)) {
            unmatchedKeys.add(key);
        }
        if (unmatchedKeys.size() >= MAX_UNMATCHED_COUNT) {
            reportUnmatchedKeys();
        }
    }
}
