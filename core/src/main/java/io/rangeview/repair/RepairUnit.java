package io.rangeview.repair;

import java.util.Optional;
import java.util.function.Consumer;

/** The repair of one replica of one range: short, local, and the unit of a repair's checkpoint. */
interface RepairUnit {
    /**
     * Makes one attempt, and passes to {@code callback} why another is needed, or nothing once a scan of the stored rows
     * has matched (invariant I10) or, in a dry run, has been compared.
     */
    void runAttempt(Consumer<Optional<String>> callback);
}
