package io.rangeview.memory;

import static java.util.Objects.requireNonNull;

import io.rangeview.memory.MemoryUse.Group;
import io.rangeview.memory.MemoryUse.Scope;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One node's tree of {@link MemoryAccount}s: the root, one for each {@link Group}, and those of each {@link MemoryUse}. Thread-safe. */
public final class MemoryAccounts {
    private static final long QUEUE_PERCENT = 15;
    private static final long MAX_QUEUE_BYTES = 32L << 20;

    /** A shard's share of the root beyond which its queues do not grow. */
    public static final long FULL_QUEUE_SHARD_BYTES = computeShardBytes(MAX_QUEUE_BYTES);

    /** The work of these uses takes a multiple of its rows' size, and waits for no other request while it holds that memory. */
    private static final List<MemoryUse> TRANSIENT_USES = List.of(
            MemoryUse.LARGE_ENTRIES, MemoryUse.PARTITION_READS, MemoryUse.SCAN_READS, MemoryUse.DECODED_REPLIES);

    /** The rest of the root is for a large log entry, which starts whatever other accounts hold. */
    private static final double OVERDRAFT_ROOT_PERCENT = 100 - MemoryUse.LARGE_ENTRIES.maxPercent;

    /** Ordinary load keeps {@link #TRANSIENT_USES} below an eighth of the root, and at least this size counts as ordinary. */
    private static final long MIN_ORDINARY_TRANSIENT_BYTES = 8L << 20;

    private final MemoryAccount root;
    private final Map<MemoryUse, List<MemoryAccount>> accountsByUse = new EnumMap<>(MemoryUse.class);

    public MemoryAccounts(long rootBytes, int shardCount) {
        this.root = new MemoryAccount(rootBytes);
        for (Group group : Group.values()) {
            MemoryAccount parent = root.createChild(computeShare(rootBytes, group.guaranteedPercent), rootBytes, 0);
            for (MemoryUse use : MemoryUse.values()) {
                if (use.group == group) {
                    accountsByUse.put(use, createAccounts(parent, use, rootBytes, shardCount));
                }
            }
        }
    }

    /** Returns the maximum of an ordinary queue of a shard whose share of the root is {@code shardBytes}. */
    public static long computeQueueBytes(long shardBytes) {
        return Math.min(MAX_QUEUE_BYTES, shardBytes * QUEUE_PERCENT / 100);
    }

    /** The inverse of {@link #computeQueueBytes}. */
    public static long computeShardBytes(long queueBytes) {
        return Math.ceilDiv(queueBytes * 100, QUEUE_PERCENT);
    }

    /** Returns the account of a use that all shards share. */
    public MemoryAccount getAccount(MemoryUse use) {
        if (use.scope != Scope.NODE) {
            throw new IllegalArgumentException("use " + use + " has one account for each shard");
        }
        return listAccounts(use).getFirst();
    }

    public MemoryAccount getAccount(MemoryUse use, int shardIndex) {
        return listAccounts(use).get(use.scope == Scope.NODE ? 0 : shardIndex);
    }

    public long getRootBytes() {
        return root.getMaxBytes();
    }

    /** Returns the sum of all guarantees and borrowed bytes. */
    public long getChargedBytes() {
        return root.getUsedBytes();
    }

    /**
     * Returns whether a request that is alone in its account may take {@code addedBytes} beyond that account's limit. It may while all
     * accounts fit the root beside a large log entry. Otherwise no other large work of {@link #TRANSIENT_USES} may run on the node. That
     * work waits for no request, so waits for it cannot form a cycle. Apply never calls this, and so has priority.
     *
     * @param ownTransientBytes the part of {@link #TRANSIENT_USES} that the request itself holds
     */
    public boolean allowsOverdraft(long addedBytes, long ownTransientBytes) {
        long otherTransientBytes =
                TRANSIENT_USES.stream().mapToLong(this::sumUsedBytes).sum() - ownTransientBytes;
        return otherTransientBytes <= Math.max(MIN_ORDINARY_TRANSIENT_BYTES, getRootBytes() / 8)
                || sumUnevictableBytes() + addedBytes <= computeShare(getRootBytes(), OVERDRAFT_ROOT_PERCENT);
    }

    /** Reserves {@code addedBytes} in {@code account} if they are within its limit, or {@link #allowsOverdraft} is true. */
    public synchronized boolean tryReserveWithOverdraft(
            MemoryAccount account, long addedBytes, long ownTransientBytes) {
        boolean isAllowed = account.hasRoomFor(addedBytes) || allowsOverdraft(addedBytes, ownTransientBytes);
        if (isAllowed) {
            account.addBytes(addedBytes);
        }
        return isAllowed;
    }

    private long sumUnevictableBytes() {
        return accountsByUse.keySet().stream()
                .filter(use -> use.reaction != MemoryUse.Reaction.EVICT)
                .mapToLong(this::sumUsedBytes)
                .sum();
    }

    public long sumUsedBytes(MemoryUse use) {
        return listAccounts(use).stream().mapToLong(MemoryAccount::getUsedBytes).sum();
    }

    public long sumLimitBytes(MemoryUse use) {
        return listAccounts(use).stream()
                .mapToLong(MemoryAccount::getLimitBytes)
                .sum();
    }

    private List<MemoryAccount> listAccounts(MemoryUse use) {
        return requireNonNull(accountsByUse.get(use));
    }

    private static List<MemoryAccount> createAccounts(
            MemoryAccount parent, MemoryUse use, long rootBytes, int shardCount) {
        int accountCount = use.scope == Scope.NODE ? 1 : shardCount;
        long baseBytes =
                Math.min(rootBytes / accountCount, use.scope == Scope.SHARD_QUEUE ? FULL_QUEUE_SHARD_BYTES : rootBytes);
        return Stream.generate(() -> parent.createChild(
                        computeShare(baseBytes, use.guaranteedPercent),
                        computeShare(baseBytes, use.maxPercent),
                        computeShare(rootBytes, use.reaction.headroomPercent)))
                .limit(accountCount)
                .toList();
    }

    private static long computeShare(long byteCount, double percent) {
        return (long) (byteCount * percent / 100);
    }
}
