package io.rangeview.table.transaction;

import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.PartId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed parts that apply has refused, so that their batches are not acknowledged. Only a part that was prepared before
 * feature version 7 can be refused. This is not replicated state, and any thread may use it.
 */
public final class RefusedParts {
    private static final int MAX_PART_COUNT = 256;

    private final SequencedMap<PartId, RequestException> refusalsByPartId = new LinkedHashMap<>();

    public synchronized void addRefusal(PartId partId, RequestException refusal) {
        refusalsByPartId.put(partId, refusal);
        if (refusalsByPartId.size() > MAX_PART_COUNT) {
            refusalsByPartId.pollFirstEntry();
        }
    }

    /** Returns the refusal only once, so that the recovery of the transaction can finish it. */
    public synchronized @Nullable RequestException takeRefusal(PartId partId) {
        return refusalsByPartId.remove(partId);
    }
}
