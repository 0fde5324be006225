package io.rangeview.table.transaction;

import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.TransactionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The large transactions whose coordinators have recently reported progress to the leader of their home range. It is not replicated. */
public final class TransactionLeases {
    /** The default request timeout, within which a coordinator gets an answer or gives up. */
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final SequencedMap<TransactionId, Renewal> renewalsById = new LinkedHashMap<>();
    private final TransactionSender sender;
    private final LongSupplier nanosSupplier;

    /** @param isRelayed whether it came around a broken link, which then says nothing about the coordinator */
    private record Renewal(long timeNanos, boolean isRelayed) {}

    TransactionLeases(TransactionSender sender, LongSupplier nanosSupplier) {
        this.sender = sender;
        this.nanosSupplier = nanosSupplier;
    }

    public void renewLease(TransactionId id) {
        renewalsById.putLast(id, new Renewal(nanosSupplier.getAsLong(), !sender.isReachable(id.coordinatorId())));
        while (renewalsById.size() > IntentTable.MAX_INTENT_COUNT
                || (!renewalsById.isEmpty()
                        && !hasLease(renewalsById.firstEntry().getKey()))) {
            renewalsById.pollFirstEntry();
        }
    }

    /** Returns whether recovery must leave the transaction to its coordinator. */
    public boolean hasLease(TransactionId id) {
        Renewal renewal = renewalsById.get(id);
        return renewal != null
                && nanosSupplier.getAsLong() - renewal.timeNanos() < LEASE_NANOS
                && (renewal.isRelayed() || sender.isReachable(id.coordinatorId()));
    }

    public static RequestException createRefusal() {
        return new RequestException(
                RequestException.Kind.UNAVAILABLE, "The coordinator of the batch is still running it");
    }
}
