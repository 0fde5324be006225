package io.rangeview.query.api;

import java.time.Duration;

/**
 * How a client's driver treats the metadata of a prepared statement, and how long it waits.
 *
 * @param readsResultMetadata whether it is known to decode rows by the columns that each result states
 * @param omitsUnknownFields whether it is known to drop the fields of a value that were added to its type after {@code PREPARE}
 * @param refreshesFields whether it is known to encode the values of an {@code EXECUTE} with the current fields after {@code Unprepared}
 * @param readsPageMetadata whether it is known to decode each later page by the columns that this page states
 * @param pageTimeout within which a page that filters, groups or skips rows is answered, if it has a row by then
 */
public record DriverTraits(
        boolean readsResultMetadata,
        boolean omitsUnknownFields,
        boolean refreshesFields,
        boolean readsPageMetadata,
        Duration pageTimeout) {
    public static final DriverTraits UNKNOWN = new DriverTraits(false, false, false, false);

    /** Uses the default {@code request_timeout}. */
    public DriverTraits(
            boolean readsResultMetadata,
            boolean omitsUnknownFields,
            boolean refreshesFields,
            boolean readsPageMetadata) {
        this(readsResultMetadata, omitsUnknownFields, refreshesFields, readsPageMetadata, Duration.ofMillis(1800));
    }
}
