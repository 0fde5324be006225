package io.rangeview.cli.transfer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares a copied list with the stored one. Both are given as identities: cells that are equal if value and write time are. */
final class ListMatcher {
    private ListMatcher() {}

    /** Returns the indexes of {@code cells} that are stored. Like the server, it matches equal elements from the last to the first. */
    static BitSet findStoredIndexes(List<Cell> cells, List<Cell> storedCells) {
        Map<Cell, Integer> storedCounts = countCells(storedCells);
        var indexes = new BitSet();
        for (int index = cells.size() - 1; index >= 0; index--) {
            indexes.set(index, storedCounts.merge(cells.get(index), -1, Integer::sum) >= 0);
        }
        return indexes;
    }

    /** Ignores the elements, and the repetitions of an element, that only one of the lists has. */
    static boolean hasSameOrder(List<Cell> cells, List<Cell> storedCells) {
        return containsInOrder(cells, storedCells) && containsInOrder(storedCells, cells);
    }

    /** Ignores the elements that {@code candidates} has more often than {@code sequence}. */
    private static boolean containsInOrder(List<Cell> sequence, List<Cell> candidates) {
        Map<Cell, Integer> surplusCounts = countCells(candidates);
        sequence.forEach(cell -> surplusCounts.merge(cell, -1, Integer::sum));
        List<Cell> expectedCells = candidates.stream()
                .filter(cell -> surplusCounts.getOrDefault(cell, 0) <= 0)
                .toList();
        int matchCount = 0;
        for (Cell cell : sequence) {
            if (matchCount < expectedCells.size() && cell.equals(expectedCells.get(matchCount))) {
                matchCount++;
            }
        }
        return matchCount == expectedCells.size();
    }

    static Map<Cell, Integer> countCells(List<Cell> cells) {
        Map<Cell, Integer> counts = new HashMap<>();
        cells.forEach(cell -> counts.merge(cell, 1, Integer::sum));
        return counts;
    }
}
