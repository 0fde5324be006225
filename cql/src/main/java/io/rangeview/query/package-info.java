/**
 * The entry point of the query layer, and its statement caches.
 *
 * <h2>Further differences from Cassandra 5.0</h2>
 *
 * <ul>
 *   <li>A table or view that release 0.1.0 created cannot have a zero-length value in a clustering column. Such a write
 *       is {@code Invalid} until the table or view is created again.
 *   <li>A timestamp literal without a zone is in UTC, not in the node's zone. A zone is an offset, {@code Z},
 *       {@code UTC} or a region such as {@code Europe/Oslo}, not an abbreviation such as {@code PST}. {@code CET},
 *       {@code EET}, {@code MET} and {@code WET} are regions of the time zone database, with daylight saving time.
 *       February 30 and {@code 24:00} are refused. {@code 'now'} is the time of each execution, not of the preparation,
 *       and is refused in JSON. An {@code inet} literal is never resolved as a host name.
 *   <li>{@code token(key) = -9223372036854775808} selects no row, where Cassandra selects all.
 *   <li>A floating-point {@code sum} or {@code avg} can differ from Cassandra's in its last digit. A {@code decimal}
 *       average is rounded once, to the scale of the values, not after each row. {@code round} does not saturate at the
 *       limits of an integer.
 *   <li>A function or operator that fails gives {@code Invalid}, not {@code FunctionFailure}. A few other statements
 *       that both refuse are {@code Invalid} on one and {@code SyntaxError} on the other.
 *   <li>A {@code decimal} from JSON, an integer in {@code decimal} arithmetic and a cast to {@code varint} are exact.
 *       Cassandra converts them through a {@code double} or a {@code bigint}, so its result can have another scale or
 *       fewer digits.
 *   <li>Sets and maps are sorted at any depth. Cassandra keeps a driver's order inside a bound tuple or user type.
 *   <li>Different clients' appended list elements are in log order, not in the order of the coordinators' clocks. A
 *       static list grows once in an {@code UPDATE} of several rows, where Cassandra appends once for each row.
 *   <li>If a condition on only static columns fails, the result can show another row of the partition, or a row where
 *       Cassandra's has none. Behind 512 deleted rows, that row has only the partition key and the static values.
 *   <li>The last value of a key that a map literal repeats is kept. A list index counts the statement's earlier
 *       removals even if they lose to newer timestamps.
 *   <li>Cassandra 5.0.9 has faults that Rangeview does not copy. {@code IF map[key] > value} compares by the type of
 *       the keys. A conditional write misses the lists of rows without a condition. {@code CONTAINS} on a static column
 *       can give the wrong rows. A row whose {@code INSERT} has expired can be missing from a query that selects none
 *       of its live cells. Its indexes can miss rows that filtering finds.
 *   <li>A {@code duration} cannot be nested anywhere in a set's element or a map's key.
 * </ul>
 *
 * <h2>Further rules</h2>
 *
 * <p>A value of a tuple or user type that omits null fields at its end equals the one that has them, and has the same
 * token.
 *
 * <p>As in Cassandra, every scalar type but {@code tinyint}, {@code smallint}, {@code date}, {@code time} and
 * {@code duration} has a zero-length value, which gocql sends for an unset {@code time.Time}. It is not null and sorts
 * first. Except for text and blobs, computations treat it as null, and JSON has it as {@code ""}.
 *
 * <ul>
 *   <li>After 4,096 to 8,192 index entries in one partition, a query may scan the rest of that partition.
 *   <li>While an index is being built, a query scans the table if it has {@code ALLOW FILTERING}, or if the table is
 *       small (50,000 rows, 16 MiB). Otherwise it is {@code Unavailable}. {@code system."IndexInfo"} lists the built
 *       indexes. With {@code ALLOW FILTERING}, a query also scans while its index is unavailable, but a node runs only
 *       a few such scans of a large table at once.
 *   <li>A collection of over 4,096 elements is not indexed by element: every lookup reads and tests its row.
 *   <li>Dropping an index with {@code max_staleness}, or adding a stricter one, waits for all nodes, as lowering the
 *       bound of a view does. So does reusing the names of its table and column after a drop or rename.
 * </ul>
 *
 * <p>Revoking a permission from {@code ADMIN} on one keyspace leaves the rest of {@code ALL}. A {@code REVOKE} that
 * removes nothing is {@code Invalid} if its keyspace does not exist, or if the role has the permission on all
 * keyspaces.
 *
 * <h2>Further limits</h2>
 *
 * <table>
 *   <caption>Subject</caption>
 *   <tr><th>Subject<th>Limit
 *   <tr><td>Type
 *       <td>Nesting depth 16; 4,096 nested types, counting each use of a user type with its fields
 *   <tr><td>A view's {@code WHERE} clause; an option's value
 *       <td>8,192 characters
 *   <tr><td>An aggregate view: aggregates; value of a key column; summed value, and its scale
 *       <td>32; 4,096 bytes divided by the number of key columns; 256 bytes, -256 to 256
 *   <tr><td>{@code varint} or {@code decimal} value
 *       <td>8,192 bytes
 *   <tr><td>Range deletes of one partition in 10 days that overlap without containing each other; before
 *       {@code upgrade --finalize}, all, also those by a clustering prefix
 *       <td>10,000, and 8 MiB of bounds
 *   <tr><td>Literal other than text or blob
 *       <td>4,096 characters
 *   <tr><td>Operators in one expression; scale of a {@code decimal} in {@code /}, {@code %}, {@code round} or a cast to
 *       {@code varint}
 *       <td>32; -10,000 to 10,000
 *   <tr><td>Values that functions and literals with markers build, for a statement and for each row of a result
 *       <td>16 MiB each, 64 MiB together, and about a second of work; 1/128 of the last two for a filter of a view
 *   <tr><td>Prepared statements of a node
 *       <td>32 MiB; drivers prepare an evicted one again
 *   <tr><td>Batch
 *       <td>10,000 statements, and the limits of one statement on its text and its writes. 1,000,000 columns, or 87,381
 *       if it is prepared as one text, where each distinct conditional or JSON statement counts all of its table
 *   <tr><td>Logged batch of several partitions
 *       <td>1,024 partitions, 1 MiB. The result of its conditions has up to 16 MiB, and up to 1,024 columns if they
 *       test several tables
 *   <tr><td>Unfinished logged batches, with the writes that wait for them
 *       <td>8,192 partition writes or 64 MiB in one range, and 16 MiB in one partition. Further ones get
 *       {@code Overloaded}
 *   <tr><td>Lists that an unlogged write to several partitions changes by index
 *       <td>128; each takes a read
 *   <tr><td>Base and view keys of the rows that one statement names in one partition
 *       <td>16 MiB
 *   <tr><td>Memory to apply one statement to one partition, except a single {@code DELETE} of a row or range
 *       <td>80 MiB: about twice its small and changed values, and up to 128 bytes for each cell or written element
 *   <tr><td>Values that the {@code IF ... IN} conditions of one statement test, each times its further {@code IN}
 *       values
 *       <td>16 MiB
 *   <tr><td>Row of {@code SELECT JSON}
 *       <td>An eighth of the heap, at most 64 MiB
 *   <tr><td>Filters of one {@code SELECT}; aggregates; selectors
 *       <td>256; 1,024; 3,080
 * </table>
 */
@NullMarked
package io.rangeview.query;

import org.jspecify.annotations.NullMarked;
