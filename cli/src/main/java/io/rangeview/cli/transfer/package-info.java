/**
 * Import and export of a table's rows through the Java driver: file formats, parallel requests and checkpoints.
 *
 * <h2>What import accepts</h2>
 *
 * <table>
 *   <caption>The file has</caption>
 *   <tr><th>The file has<th>Read as is<th>Needs an option
 *   <tr><td>An encoding
 *       <td>UTF-8; UTF-16 or UTF-32 with a byte order mark; any line ends
 *       <td>{@code --encoding windows-1252}, or {@code UTF-16LE} without a mark
 *   <tr><td>A separator
 *       <td>Comma, semicolon, tab, {@code |}
 *       <td>{@code --separator}, also if a file has no header and two of them fit equally well
 *   <tr><td>A header
 *       <td>In any order and letter case ({@code Driver ID} is {@code driver_id}), below up to 30 title lines, or
 *       repeated with the same order of columns
 *       <td>{@code --columns a,b,c} if it has none; {@code --ignore-extra-columns}; {@code --skip-titles}
 *   <tr><td>Null in CSV
 *       <td>An empty field; except in text columns, also {@code NULL} and {@code \N}
 *       <td>{@code --null N/A}
 *   <tr><td>Empty text in CSV
 *       <td>{@code ""}. If all names in the last header above it are quoted, {@code ""} is null
 *       <td>
 *   <tr><td>Backslashes in CSV
 *       <td>{@code C:\dock}; all, if a name in the header is quoted, as in an export
 *       <td>{@code --literal-backslashes} for {@code a\nb}, {@code \\host} or {@code \"}; {@code --escape '\'} for
 *       DSBulk's {@code "a \"b\""}, with {@code --separator} unless it is a comma
 *   <tr><td>Quotes in TSV
 *       <td>As in CSV: text that starts with a quote must be quoted, so a ditto mark is {@code """"}
 *       <td>{@code --escape '"'} if the tabs and line breaks in a quoted field look like rows, and the header has no
 *       quoted name
 *   <tr><td>An apostrophe before {@code =}, {@code +}, {@code -} or {@code @} in CSV text
 *       <td>Removed in an export, otherwise kept, with a notice
 *       <td>{@code --apostrophes remove} for an export that another program has saved; {@code keep} or {@code remove}
 *       for quoted text without a header
 *   <tr><td>Blobs
 *       <td>{@code 0xcafe}
 *       <td>{@code --blob-format base64} for DSBulk's {@code yv4=}
 *   <tr><td>Numbers
 *       <td>{@code 1234.5}, {@code 1234,5}, {@code 1,234.5}, {@code 1 234,5}, {@code 1.5e3}, {@code NaN}
 *       <td>{@code --decimal-separator} for {@code 1,234}; also for {@code 1.234} in an integer column, in a CSV file
 *       with semicolons, or in a file with a decimal comma; never for a JSON number
 *   <tr><td>Dates
 *       <td>{@code 2030-05-06}, {@code 06.05.2030}, {@code 25/12/2030}, {@code 6-May-2030}, {@code May 6, 2030}
 *       <td>{@code --date-order dmy} or {@code mdy} for {@code 06/05/2030}
 *   <tr><td>Timestamps
 *       <td>A date with {@code 07:08}, {@code 07:08:09.123} or {@code 7:08 PM}, and an offset or region; milliseconds
 *       since 1970, in 12 or 13 digits, unless those also form a date and time
 *       <td>{@code --timestamp-format} for any other number: {@code epoch-seconds}, {@code epoch-millis}, or
 *       {@code yyyyMMdd}, {@code ddMMyyyy} or {@code MMddyyyy} with an optional {@code HHmm}, {@code HHmmss} or
 *       {@code HHmmssSSS}; {@code --time-zone Europe/Oslo}, if times without a zone are not UTC;
 *       {@code --truncate-key-timestamps} for {@code 09.123456} in a key column, set element or map key
 *   <tr><td>Booleans
 *       <td>{@code true}, {@code yes}, {@code 1} and their opposites, in any letter case
 *       <td>
 *   <tr><td>Collections, tuples, user types
 *       <td>JSON, or CQL literals such as {@code {'a': 1}}
 *       <td>
 * </table>
 *
 * <p>Empty rows are skipped. Text is stored as written, spaces included; only if the header has a space after every
 * separator are unquoted fields trimmed. Two-digit years, spreadsheet day numbers and integers that a spreadsheet has
 * rounded ({@code 1.23457E+15}) are rejected, as are an unquoted {@code NaN} for a text value in JSON or a literal, and
 * an integer that a {@code float} or {@code double} key would round. So are a map with two keys that are equal in their
 * type ({@code 1} and {@code 01}), a comment in a literal, and the zones {@code CET}, {@code EET}, {@code MET} and
 * {@code WET} during daylight saving time. Other {@code float} and {@code double} values are rounded to their type.
 * Timestamps are truncated to milliseconds. cqlsh's {@code COPY TO} escapes text in a way that depends on its version,
 * so the import stops at the first field that looks escaped: export from Cassandra (docs/moving-from-cassandra.md)
 * instead.
 *
 * <p>Lines above the header are skipped as titles, with a notice. One that is a valid row, as {@code Depots,,} is with
 * a text key, is rejected like an invalid line. The whole file is refused if they look like another file's header or
 * rows. {@code --skip-titles} skips them regardless.
 *
 * <h2>Export</h2>
 *
 * <p>If a view's partition key has a column outside the base table's key, {@code export} derives its rows from a scan
 * of the base table, and {@code --part} divides that table's tokens. So a row that moves is exported once. With
 * {@code --scan-view}, for an aggregate view, or without {@code SELECT} on the base table, it reads the view itself.
 * That is faster for a small view of a large table, and works in an outage under a raised {@code max_staleness}, but a
 * row that changes its partition can appear twice or not at all.
 *
 * <p>When a view itself is read, an unfinished partition waits in a temporary file beside the output, and is read again
 * if it loses its snapshot (docs/cql.md). The partitions that lose it three times are read in one final scan of the
 * base table.
 *
 * <p>{@code export} prints the server's warnings, such as that of stale view rows, and stops at text from Cassandra
 * that is not valid UTF-8.
 *
 * <table>
 *   <caption>Type</caption>
 *   <tr><th>Type<th>CSV<th>JSON Lines
 *   <tr><td>Null
 *       <td>An empty field
 *       <td>{@code null}
 *   <tr><td>Text
 *       <td>Always quoted
 *       <td>A string
 *   <tr><td>Numbers
 *       <td>{@code -1.50}, {@code NaN}
 *       <td>A number, with all digits; {@code "NaN"}, {@code "Infinity"}
 *   <tr><td>{@code blob}
 *       <td>{@code 0xcafe}
 *       <td>{@code "0xcafe"}
 *   <tr><td>A zero-length value (docs/cql.md) of a type other than text
 *       <td>{@code 0x}
 *       <td>{@code "0x"}
 *   <tr><td>{@code timestamp}, {@code date}, {@code time}, {@code duration}
 *       <td>{@code 2030-05-06T07:08:09.123Z}, {@code 2030-05-06}, {@code 07:08:09}, {@code 1h30m}
 *       <td>The same, as strings
 *   <tr><td>List, set, tuple
 *       <td>JSON text
 *       <td>An array
 *   <tr><td>Map, user type
 *       <td>JSON text
 *       <td>An object
 * </table>
 *
 * <p>In CSV, a value other than a number that starts with {@code =}, {@code +}, {@code -}, {@code @}, a tab or a line
 * break gets a leading apostrophe, so that a spreadsheet does not evaluate it. {@code import} removes it again. It
 * recognizes an export by its quotes: around some names of the header, and around all text. Other programs should read
 * JSON Lines, which has no such escape.
 *
 * <h2>For a spreadsheet</h2>
 *
 * <p>CSV has no types, so a spreadsheet turns the text {@code 00150} into 150, and rounds numbers to 15 digits.
 * {@code export --spreadsheet} prevents that. It writes a byte order mark, and all values but dates, booleans and
 * shorter numbers as {@code ="00150"}: a formula that holds only the text. Text with a control character or over 255
 * characters does not fit in one, and is written as above. {@code import} reads such a file back, but other programs do
 * not. It is tested with LibreOffice 7.4, not with Excel. That version ignores the byte order mark, so choose UTF-8 in
 * its dialog.
 *
 * <h2>Keeping TTLs</h2>
 *
 * <p>With {@code --keep-ttl}, {@code export} adds a column {@code expiry(c)} for each column {@code c} outside the key:
 * when the value expires, in seconds since 1970, or null for never. {@code rowexpiry()} is the same for the whole row.
 * {@code import --keep-ttl} writes one {@code INSERT} for each TTL in a row, and omits what has expired meanwhile. With
 * {@code export --drop-ttl}, imported values get the table's default TTL.
 *
 * <p>These expiries are approximate:
 *
 * <table>
 *   <caption>Data</caption>
 *   <tr><th>Data<th>Expires
 *   <tr><td>The elements of a collection or user type
 *       <td>With the last of them
 *   <tr><td>A row from Cassandra, where no query can read or notice its TTL
 *       <td>With its last value; if it has only a key, by the table's default TTL
 * </table>
 *
 * <h2>Keeping write times</h2>
 *
 * <pre>{@code
 * {"id":1,"tags":["a","b"],"writetime(tags)":[1893456000000000,1893456007000000],"expiry(tags)":[0,1893542407],
 *  "markerwritetime()":1893456000000000,"markerexpiry()":null,"readtime()":1893459600123,"exporttime()":1893459600}
 * }</pre>
 *
 * <table>
 *   <caption>Subject</caption>
 *   <tr><th>Subject<th>Rule
 *   <tr><td>Nulls; equal keys
 *       <td>A null is skipped, and deletes nothing. Of two values, the later write time wins
 *   <tr><td>Renewed TTLs
 *       <td>A stored value or row marker with the same content and write time keeps its expiry, even if the file has a
 *       later one
 *   <tr><td>Fast clocks
 *       <td>A value also loses to whatever was written after {@code readtime()}, the source's time of the read in
 *       milliseconds
 *   <tr><td>Old files
 *       <td>A row that was exported more than 9 days ago stops the import, because a delete is remembered for 10.
 *       {@code --ignore-export-age} is safe if the table has had no deletes since
 *   <tr><td>Lists that are not frozen
 *       <td>They need {@code --append-only-lists}. The import adds the missing elements in the file's order,
 *       atomically, and does not restore (docs/cql.md) those that were removed after an earlier import. If the target
 *       is Cassandra, a delayed request or a concurrent import of the row can store them twice
 *   <tr><td>Rows
 *       <td>They keep the marker of their {@code INSERT}, by which they outlast their values. Cassandra's are estimated
 *       (docs/moving-from-cassandra.md). With {@code --no-row-markers}, only a row without values gets one
 *   <tr><td>Views, counters
 *       <td>Refused
 * </table>
 *
 * <h2>Comparing</h2>
 *
 * <p>Cassandra can store a key that is a tuple, user type or collection in several encodings, such as {@code (1)} and
 * {@code (1, null)}, which are one key in Rangeview. {@code compare} reports such rows, and does not fix them. To find
 * them it scans the source again if a row does not match: the whole table, also with {@code --part}, if the partition
 * key has such a type.
 *
 * <p>A fix has the write time of the comparison's read, or that of the differing values if it is higher, so later
 * writes win. It is one atomic write for each row, except that the elements of a very large set or map are added first.
 * A row is compared again if the source changes during its fix, or if the fix would undo a later list edit. A row that
 * the target refuses, as for a limit (docs/cql.md), is reported as not fixed.
 */
@NullMarked
package io.rangeview.cli.transfer;

import org.jspecify.annotations.NullMarked;
