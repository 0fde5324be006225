package io.rangeview.runtime;

import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/** Maps for lookups on the path of each write, where the nodes and boxed keys of a {@code HashMap} cost cache misses. */
public final class IntMaps {
    private IntMaps() {}

    /** Returns a map that allows nested iteration. By default, it would reuse one iterator. */
    public static <V> Int2ObjectHashMap<V> createMap() {
        return new Int2ObjectHashMap<>(0, Hashing.DEFAULT_LOAD_FACTOR, false);
    }
}
