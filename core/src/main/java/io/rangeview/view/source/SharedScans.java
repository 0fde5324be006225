package io.rangeview.view.source;

import io.rangeview.table.replica.BaseReplica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Keeps a {@link ChangeLogCache} for each replica of a shard while any of its feeds is catching up. Not thread-safe. */
final class SharedScans {
    private final Map<BaseReplica, Group> groupsByReplica = new HashMap<>();

    /** The catching-up feeds of one replica. */
    record Group(Set<OutgoingFeed> feeds, ChangeLogCache cache) {}

    /** Adds {@code feed} unless it is present, and returns its group. */
    Group addFeed(OutgoingFeed feed) {
        Group group = groupsByReplica.computeIfAbsent(
                feed.getReplica(), _ -> new Group(new HashSet<>(), new ChangeLogCache()));
        group.feeds().add(feed);
        return group;
    }

    void removeFeed(OutgoingFeed feed) {
        Group group = groupsByReplica.get(feed.getReplica());
        if (group != null && group.feeds().remove(feed) && group.feeds().isEmpty()) {
            groupsByReplica.remove(feed.getReplica());
        }
    }

    long sumCachedBytes() {
        long byteCount = 0;
        for (Group group : groupsByReplica.values()) {
            byteCount += group.cache().getByteCount();
        }
        return byteCount;
    }
}
