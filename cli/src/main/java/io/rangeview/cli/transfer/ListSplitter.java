package io.rangeview.cli.transfer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Divides a list into the parts that can be sent in separate requests. */
final class ListSplitter {
    private ListSplitter() {}

    /** Splits {@code elements} wherever no key occurs on both sides. */
    static <T> List<List<T>> splitBetweenKeys(List<T> elements, Function<T, Object> getKey) {
        Map<Object, Integer> lastIndexes = new HashMap<>();
        for (int index = 0; index < elements.size(); index++) {
            lastIndexes.put(getKey.apply(elements.get(index)), index);
        }
        List<List<T>> parts = new ArrayList<>();
        int firstIndex = 0;
        int lastIndex = 0;
        for (int index = 0; index < elements.size(); index++) {
            lastIndex = Math.max(lastIndex, lastIndexes.getOrDefault(getKey.apply(elements.get(index)), index));
            if (index == lastIndex) {
                parts.add(elements.subList(firstIndex, index + 1));
                firstIndex = index + 1;
            }
        }
        return parts;
    }
}
