package io.rangeview.query.api;

/**
 * How a client's driver treats the metadata of a prepared statement.
 *
 * @param readsResultMetadata whether it is known to decode rows by the columns that each result states
 * @param omitsUnknownFields whether it is known to drop the fields of a value that were added to its type after {@code PREPARE}
 * @param refreshesFields whether it is known to encode the values of an {@code EXECUTE} with the current fields after {@code Unprepared}
 * @param readsPageMetadata whether it is known to decode each later page by the columns that this page states
 */
public record DriverTraits(
        boolean readsResultMetadata, boolean omitsUnknownFields, boolean refreshesFields, boolean readsPageMetadata) {
    public static final DriverTraits UNKNOWN = new DriverTraits(false, false, false, false);
}
