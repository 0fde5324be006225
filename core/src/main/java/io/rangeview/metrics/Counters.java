package io.rangeview.metrics;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts of one node's events since it started. Thread-safe. */
public final class Counters {
    /** What is counted. The lower-case name is the counter's key in the node's status. */
    public enum Counter {
        /** Log entries applied by base replicas. */
        APPLIED_ENTRIES,
        /** Those that an event loop has applied itself, instead of a worker. */
        INLINE_APPLIED_ENTRIES,
        /** Reads that an event loop had not predicted, and that may have made it wait for the disk. Any is a defect. */
        LOOP_BLOCKING_READS,
        /** Base rows from which replicas on this node have removed expired values, or purged their tombstones. */
        EXPIRED_ROWS,
        /** Parts of logged batches that replicas on this node have had to refuse, so that the batch is incomplete. */
        REFUSED_BATCH_PARTS,
        /** Base rows that rebuild tasks on this node have read. */
        SCANNED_BASE_ROWS,
        /** View rows that this node has received from rebuild tasks. */
        COPIED_VIEW_ROWS,
        /** Bytes of view rows that this node has received from rebuild tasks and peer copies. */
        COPIED_VIEW_BYTES,
        /** View ranges that this node has copied from a peer. */
        PEER_COPIES,
        /** Rebuilds of the segments of one base range that this node has completed. */
        COMPLETED_TASKS,
        /** View rows that this node has received in catch-up frames. */
        CATCH_UP_ROWS,
        /** Gaps that this node has found in its incoming feeds. */
        FEED_GAPS,
        /** Base rows that a rebuild task left out of a view, because a key value exceeds the limit. */
        OVERSIZED_VIEW_KEYS,
        DRIFTED_BASE_REPLICAS,
        DRIFTED_SEGMENTS,
        /** Bytes of base snapshots that this node has received. */
        RESTORED_BYTES,
        /** Base snapshots that this node has installed as files. */
        FILE_SNAPSHOTS,
        /** Changes that replicas on this node have sent to consumers. */
        CHANGE_STREAM_SERVED_CHANGES,
        /** Bytes of image logs that this node has deleted for lack of space, before their retention time. */
        CHANGE_STREAM_EVICTED_BYTES,
        /** The current size of this node's image logs. Unlike the others, it also falls. */
        CHANGE_STREAM_BYTES,
        /** Queries of subscriptions that this node has answered. */
        SUBSCRIPTION_QUERIES,
        /** Those with a cursor that have had to start again. */
        SUBSCRIPTION_RESETS,
        /** Messages to other nodes. All that one turn of an event loop sends to a node share a socket write. */
        SENT_MESSAGES,
        OVERLOADED_REQUESTS,
        UNAVAILABLE_REQUESTS,
        TIMED_OUT_REQUESTS,
        /** Faults that the {@link FaultInjector} has caused. */
        SKIPPED_WRITES,
        DROPPED_MESSAGES
    }

    private final List<LongAdder> values =
            Arrays.stream(Counter.values()).map(_ -> new LongAdder()).toList();

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        values.get(counter.ordinal()).add(amount);
    }

    public long getValue(Counter counter) {
        return values.get(counter.ordinal()).sum();
    }

    public Map<String, Long> toMap() {
        Map<String, Long> valuesByName = new TreeMap<>();
        for (Counter counter : Counter.values()) {
            valuesByName.put(counter.name().toLowerCase(Locale.ROOT), getValue(counter));
        }
        return valuesByName;
    }
}
