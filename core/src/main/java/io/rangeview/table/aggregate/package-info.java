/**
 * Aggregate views: exact counts and sums for each group. See journal/design/aggregate-views.md.
 *
 * <p>Feeds send states and view writes are blind, so a view replica cannot add increments. Instead, each base range keeps <em>partial rows</em> in an internal
 * table: its own share of each group's totals. Apply changes them in the entry that changes the base row. The stored view has a copy of each
 * partial row, so feeds, proofs, cuts, rebuilds and scrubs treat it like any view, and a read adds up the partial rows of a group.
 *
 * <p>A partial row also has a second from which it counts. A base row adds itself at second 0, or when it starts to match {@code IS NULL}, and subtracts
 * itself or a value at the second of its expiry. So a read includes each expiry at once, whenever the row is cleaned up, and skips the later seconds.
 *
 * <p>A replicated sweep fills the table for the rows that precede the view. A write changes partial rows only if its key is below the sweep's position.
 *
 * <p><b>Invariant I21:</b> at every log index, the partial rows of a range are the sum of the {@linkplain io.rangeview.table.aggregate.AggregateFunction#addRow
 * contributions} of its base rows below the sweep's position, and a range serves no feed of the view until its sweep has ended. {@code PartialRowRecorder} makes every change
 * of a partial row. The one exception is a sweep that has been restarted, while it is at its first key: it then deletes the old partial rows.
 */
@NullMarked
package io.rangeview.table.aggregate;

import org.jspecify.annotations.NullMarked;
