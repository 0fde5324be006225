package io.rangeview.table.replay;

import io.rangeview.table.changelog.RangeKeyspace;
import java.util.List;

/** The commands of one range from index 1, and how {@link DigestingRange} applies them. */
record GeneratedLog(RangeKeyspace keyspace, List<byte[]> payloads, Mode mode) {
    enum Mode {
        SINGLE_ENTRIES,
        /** Single entries, with the highest memory charge of each. That lowers the limit of a write by 4 MiB. */
        PEAK_CHARGES,
        BATCHES
    }
}
