package io.rangeview.query.plan;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.query.api.QueryException;
import io.rangeview.request.PendingResultMemory;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that a node's unfinished results take together. Each may hold {@link #UNCOUNTED_BYTES} in any case,
 * so small reads touch no shared counter. The bytes of each result up to {@link #MAX_MEDIUM_BYTES}, and those beyond it, have
 * separate limits, so that a few large results cause no refusal of a medium one. Thread-safe.
 *
 * <p>A request that decodes a large reply {@linkplain #admitReply reserves} its whole need first. While it stays within that, none of
 * its other reservations is exhausted.
 */
public final class ResultMemory {
    private static final long UNCOUNTED_BYTES = 8 << 10;
    private static final long MAX_MEDIUM_BYTES = 256 << 10;

    /** A reply and its decoded values take twice its size. The rest is for what the request builds from them. */
    private static final long RESERVED_BYTES_PER_REPLY_BYTE = 5;

    private static final long ALLOWED_BYTES_PER_REPLY_BYTE = 3;

    private final MemoryAccounts memory;
    private final MemoryAccount decodedReplies;
    private final MemoryAccount mediumResults;
    private final MemoryAccount largeResults;
    private final MemoryAccount unsentResults;
    private final PendingResultMemory readAheadMemory;

    /** The large bytes of this request's reservations. Guarded by this. */
    private long largeBytes;

    /** The size of this request's admitted replies. Guarded by this. */
    private long admittedReplyBytes;

    public ResultMemory(MemoryAccounts memory) {
        this.memory = memory;
        this.decodedReplies = memory.getAccount(MemoryUse.DECODED_REPLIES);
        this.mediumResults = memory.getAccount(MemoryUse.MEDIUM_RESULTS);
        this.largeResults = memory.getAccount(MemoryUse.LARGE_RESULTS);
        this.unsentResults = memory.getAccount(MemoryUse.UNSENT_RESULTS);
        this.readAheadMemory = new PendingResultMemory(memory.getAccount(MemoryUse.READ_AHEAD_RESULTS));
    }

    private ResultMemory(ResultMemory nodeMemory) {
        this.memory = nodeMemory.memory;
        this.decodedReplies = nodeMemory.decodedReplies;
        this.mediumResults = nodeMemory.mediumResults;
        this.largeResults = nodeMemory.largeResults;
        this.unsentResults = nodeMemory.unsentResults;
        this.readAheadMemory = nodeMemory.readAheadMemory;
    }

    /** Returns the object for all reservations of one request. It has the limits and totals of this one. */
    public ResultMemory createRequestAccount() {
        return new ResultMemory(this);
    }

    /**
     * Reserves the memory to decode {@code replyBytes} and build a result from them, which may exceed the limit while it is alone. Returns
     * the action that releases it, or null if other requests have exhausted the memory.
     */
    public @Nullable Runnable admitReply(long replyBytes) {
        long reservedBytes = RESERVED_BYTES_PER_REPLY_BYTE * replyBytes;

        if (reservedBytes <= MAX_MEDIUM_BYTES) {
            return () -> {};
        }
        synchronized (decodedReplies) {
            long usedBytes = largeResults.getUsedBytes() + decodedReplies.getUsedBytes();
            long limitBytes = Math.max(
                    countLargeBytes() + countDecodedBytes(), computeLimit(decodedReplies, countDecodedBytes(), false));
            if (usedBytes > limitBytes
                    || (hasUnsentResults() && !decodedReplies.hasRoomFor(reservedBytes))
                    || !memory.tryReserveWithOverdraft(decodedReplies, reservedBytes, countDecodedBytes())) {
                return null;
            }
        }
        return registerReply(replyBytes);
    }

    /**
     * As {@link #admitReply}, for a reply that its thread decodes at once, so that the thread count bounds such replies. It is never
     * refused, and large reads of replicas wait for its release.
     */
    public Runnable countReply(long replyBytes) {
        long reservedBytes = RESERVED_BYTES_PER_REPLY_BYTE * replyBytes;
        if (reservedBytes <= MAX_MEDIUM_BYTES) {
            return () -> {};
        }
        decodedReplies.addBytes(reservedBytes);
        return registerReply(replyBytes);
    }

    /** Returns the action that releases the reservation for {@code replyBytes} in {@link #decodedReplies}. */
    private Runnable registerReply(long replyBytes) {
        addReplyBytes(replyBytes);
        return () -> {
            addReplyBytes(-replyBytes);
            decodedReplies.releaseBytes(RESERVED_BYTES_PER_REPLY_BYTE * replyBytes);
        };
    }

    private synchronized void addReplyBytes(long replyBytes) {
        admittedReplyBytes += replyBytes;
    }

    private synchronized void addLargeBytes(long byteCount) {
        largeBytes += byteCount;
        largeResults.addBytes(byteCount);
    }

    /** Returns this request's part of {@link #largeResults}. */
    private synchronized long countLargeBytes() {
        return largeBytes;
    }

    /** Returns this request's part of {@link #decodedReplies}. */
    private synchronized long countDecodedBytes() {
        return RESERVED_BYTES_PER_REPLY_BYTE * admittedReplyBytes;
    }

    private synchronized boolean exceedsAdmittedBytes() {
        return largeBytes > ALLOWED_BYTES_PER_REPLY_BYTE * admittedReplyBytes;
    }

    /** While this is true, no request counts as alone: each gets only what its account can borrow. */
    private boolean hasUnsentResults() {
        return unsentResults.getUsedBytes() > 0;
    }

    /**
     * Returns the hard limit, or the lower one at which pages end. A request whose {@code heldBytes} are alone in {@code account}
     * gets the same limit whatever other accounts have borrowed.
     */
    private long computeLimit(MemoryAccount account, long heldBytes, boolean isHard) {
        long limitBytes = account.getUsedBytes() <= heldBytes && !hasUnsentResults()
                ? account.getMaxBytes()
                : account.getLimitBytes();
        return isHard ? limitBytes : Math.min(account.getMaxBytes() / 3 * 2, limitBytes / 4 * 3);
    }

    public PendingResultMemory getReadAheadMemory() {
        return readAheadMemory;
    }

    /** The bytes of one result. Calls must not overlap. */
    public final class Reservation {
        private final long uncountedBytes;
        private long heldBytes;

        private Reservation(long uncountedBytes) {
            this.uncountedBytes = uncountedBytes;
        }

        public void addBytes(long byteCount) {
            long oldMediumBytes = getMediumBytes();
            long oldLargeBytes = getLargeBytes();
            heldBytes += byteCount;
            if (getMediumBytes() != oldMediumBytes) {
                mediumResults.addBytes(getMediumBytes() - oldMediumBytes);
            }
            if (getLargeBytes() != oldLargeBytes) {
                addLargeBytes(getLargeBytes() - oldLargeBytes);
            }
        }

        /** Returns whether this result must stop growing. */
        public boolean isExhausted() {
            return exceedsLargeLimit(false) || exceedsMediumLimit(false);
        }

        /** As {@link #isExhausted}, for a result that cannot end early. Medium pages alone do not cause its refusal, and a lone one gets the whole account. */
        public boolean exceedsUnpagedLimit() {
            return exceedsMediumLimit(true) || (exceedsLargeLimit(false) && !mayUseWholeAccount());
        }

        private boolean mayUseWholeAccount() {
            return largeResults.getUsedBytes() <= countLargeBytes()
                    && !hasUnsentResults()
                    && memory.allowsOverdraft(0, countDecodedBytes());
        }

        /** Throws {@code Invalid} if its request needs more than an idle node has, because a retry cannot succeed. */
        public void checkNodeLimit(String content) {
            if (hasUnadmittedBytes() && countLargeBytes() > largeResults.getMaxBytes()) {
                throw QueryException.createInvalid(content + " would take over " + largeResults.getMaxBytes()
                        + " bytes, the limit of this node's memory setting; use paging, a smaller page or a LIMIT");
            }
        }

        /** Returns whether state that cannot shrink must be refused. Pages stop growing well before, so they alone cause no refusal. */
        public boolean exceedsHardLimit() {
            return exceedsLargeLimit(true) || exceedsMediumLimit(true);
        }

        public void releaseBytes() {
            addBytes(-heldBytes);
        }

        private boolean exceedsLargeLimit(boolean isHard) {
            return hasUnadmittedBytes()
                    && largeResults.getUsedBytes() > computeLimit(largeResults, countLargeBytes(), isHard);
        }

        private boolean hasUnadmittedBytes() {
            return getLargeBytes() > 0 && exceedsAdmittedBytes();
        }

        private boolean exceedsMediumLimit(boolean isHard) {
            return getMediumBytes() > 0
                    && mediumResults.getUsedBytes() - getMediumBytes()
                            > computeLimit(mediumResults, getMediumBytes(), isHard);
        }

        private long getMediumBytes() {
            return Math.clamp(heldBytes, uncountedBytes, MAX_MEDIUM_BYTES) - uncountedBytes;
        }

        private long getLargeBytes() {
            return Math.max(0, heldBytes - MAX_MEDIUM_BYTES);
        }
    }

    /** Counts only the bytes beyond {@link #MAX_MEDIUM_BYTES}. */
    public Reservation createReservation() {
        return new Reservation(MAX_MEDIUM_BYTES);
    }

    /** For what a scan holds between its reads. Thousands of scans can wait for one unavailable range. */
    public Reservation createScanReservation() {
        return new Reservation(UNCOUNTED_BYTES);
    }
}
