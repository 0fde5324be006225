package io.rangeview.table.edit;

import java.util.Arrays;

/**
 * Aligns a copied list with the stored one, to find the positions of its new elements. Stored elements keep their order, and a new one
 * follows all of its predecessors in the copy.
 *
 * <p>Both lists are given as identities: numbers below the stored list's size that are equal if write time and value are.
 */
final class CopyAlignment {
    /** The identity of a copied element that the stored list lacks. */
    static final int NO_IDENTITY = -1;

    private final int[] storedIdentities;

    /** By stored index: the next one with the same identity, or the list's size. */
    private final int[] nextEqualIndexes;

    /** By identity: its lowest stored index that may be above {@link #anchorIndex}, or the list's size. */
    private final int[] candidateIndexes;

    /** By identity: how many of the remaining copied elements are stored. */
    private final int[] matchCounts;

    /** By identity: how many of the remaining copied elements are new. */
    private final int[] newCounts;

    private int anchorIndex = -1;
    private int nextSharedIndex;

    CopyAlignment(int[] storedIdentities) {
        int size = storedIdentities.length;
        this.storedIdentities = storedIdentities;
        nextEqualIndexes = new int[size];
        candidateIndexes = new int[size];
        matchCounts = new int[size];
        newCounts = new int[size];
        Arrays.fill(candidateIndexes, size);
        for (int index = size - 1; index >= 0; index--) {
            int identity = storedIdentities[index];
            nextEqualIndexes[index] = candidateIndexes[identity];
            candidateIndexes[identity] = index;
        }
    }

    /** Call it for each copied element before the first {@link #matchNextElement}. */
    void countElement(int identity, boolean isStored) {
        if (identity != NO_IDENTITY) {
            (isStored ? matchCounts : newCounts)[identity]++;
        }
    }

    /** Takes the copied elements from the first to the last, and returns false for a new one. */
    boolean matchNextElement(int identity) {
        if (identity == NO_IDENTITY) {
            return false;
        }
        if (newCounts[identity] > 0 && findNextSharedIdentity() != identity) {
            newCounts[identity]--;
            return false;
        }
        matchCounts[identity]--;
        while (candidateIndexes[identity] <= anchorIndex) {
            candidateIndexes[identity] = nextEqualIndexes[candidateIndexes[identity]];
        }
        if (candidateIndexes[identity] < storedIdentities.length) {
            anchorIndex = candidateIndexes[identity];
        }
        return true;
    }

    /** Returns the stored index that a new element now follows, or -1 for the start of the list. */
    int getAnchorIndex() {
        return anchorIndex;
    }

    private int findNextSharedIdentity() {
        nextSharedIndex = Math.max(nextSharedIndex, anchorIndex + 1);
        for (; nextSharedIndex < storedIdentities.length; nextSharedIndex++) {
            int identity = storedIdentities[nextSharedIndex];
            if (matchCounts[identity] > 0) {
                return identity;
            }
        }
        return NO_IDENTITY;
    }
}
