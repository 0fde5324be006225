package io.rangeview.table.transaction;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** Intents in one order, in an array. Most partitions have one, for which a tree costs more than all the rest of its queue. */
final class SortedIntents extends AbstractList<Intent> implements RandomAccess {
    private static final Intent[] NO_INTENTS = {};

    private final Comparator<Intent> order;
    private Intent[] intents = NO_INTENTS;
    private int intentCount;

    SortedIntents(Comparator<Intent> order) {
        this.order = order;
    }

    @Override
    public Intent get(int index) {
        return intents[Objects.checkIndex(index, intentCount)];
    }

    @Override
    public int size() {
        return intentCount;
    }

    @Override
    public boolean isEmpty() {
        return intentCount == 0;
    }

    /** Returns how many of the intents precede {@code intent}. */
    int countBefore(Intent intent) {
        int index = searchIntent(intent);
        return index < 0 ? ~index : index;
    }

    List<Intent> listBefore(Intent intent) {
        int count = countBefore(intent);
        return count == 0 ? List.of() : subList(0, count);
    }

    /** Requires that none of the intents has the position of {@code intent}. */
    void addIntent(Intent intent) {
        int index = countBefore(intent);
        if (intentCount == intents.length) {
            intents = intentCount == 0 ? new Intent[2] : Arrays.copyOf(intents, 2 * intentCount);
        }
        if (index < intentCount) {
            System.arraycopy(intents, index, intents, index + 1, intentCount - index);
        }
        intents[index] = intent;
        intentCount++;
    }

    /** Removes the intent at the position of {@code intent}, if there is one. */
    @SuppressWarnings("NullAway") // The element is beyond the count.
    void removeIntent(Intent intent) {
        int index = searchIntent(intent);
        if (index >= 0) {
            if (index < --intentCount) {
                System.arraycopy(intents, index + 1, intents, index, intentCount - index);
            }
            intents[intentCount] = null;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private int searchIntent(Intent intent) {
        if (intentCount == 0) {
            return ~0;
        }
        return intents[0] == intent ? 0 : Arrays.binarySearch(intents, 0, intentCount, intent, order);
    }
}
