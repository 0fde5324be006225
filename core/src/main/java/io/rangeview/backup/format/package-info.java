/**
 * The files of a backup, and the storage that holds them.
 *
 * <table>
 *   <caption>File in the location</caption>
 *   <tr><th>File in the location<th>Content
 *   <tr><td>{@code backups/NAME.manifest}
 *       <td>JSON: the schema, the roles, and each range's layers and table digests. It is written last, so a backup
 *       without it does not exist. It is never replaced
 *   <tr><td>{@code backups/CLUSTER.owner}
 *       <td>Reserves the location for the cluster with that id. A restore does not need it
 *   <tr><td>{@code data/CLUSTER/RANGE/LAYER-N.rows}
 *       <td>Base rows and tombstones in key order, uncompressed. These files never change
 *   <tr><td>{@code data/CLUSTER/RANGE/LAYER-N.records}
 *       <td>The same rows without their cells of 1 KiB or more. Only a later backup reads them
 *   <tr><td>{@code data/CLUSTER/RANGE/checkpoint}
 *       <td>The range's latest layers, from which an interrupted or later backup continues
 *   <tr><td>{@code changes/NAME/RANGE/*.changes}
 *       <td>The range's new row versions and schemas after backup NAME, in log order, without unchanged large cells.
 *       Each file's name has that of its predecessor
 *   <tr><td>{@code archive/NAME/*.round}, {@code *.roles}
 *       <td>JSON: each range's last file of changes, with the restorable interval in the name; and the roles with their
 *       recent changes
 * </table>
 *
 * <p>Every file starts with {@code RVBK} and the format version, now 3, and ends with a CRC-32C of its name and
 * content. A release refuses a version that it does not know. A location can be moved or copied as a whole, also
 * between a directory and a bucket.
 *
 * <p>A range's first layer has all its rows, and each later one the rows that changed, without their unchanged large
 * cells. Within {@code change_log_retention} (docs/configuration.md) of the previous backup, the change log names them.
 * After that, a backup finds them by reading the earlier records and comparing. A range with 64 layers is copied whole
 * again. Every copied row is checked against its hash in the change log or its table's digest. Format 1 lacks that
 * check, so the first backup to such a location reads it whole.
 */
@NullMarked
package io.rangeview.backup.format;

import org.jspecify.annotations.NullMarked;
