/**
 * A standby is a cluster that applies another's continuous backup, and can replace it. See journal/design/standby.md.
 *
 * <p>The metadata leader runs one <em>step</em> at a time. It finds a restorable time, reads all changes up to that time without an effect, takes
 * the schema and the roles, stores the last version of each changed row, compares the tables' digests, and only then records the new position.
 *
 * <ol>
 *   <li>At a recorded position, the rows equal those of a prefix of each of the primary's logs, byte for byte ({@code StandbySteps}).
 *   <li>Every later cut contains those prefixes, so nothing is undone ({@code StepPlanner}).
 *   <li>No image applies after one of a later attempt, or after the promotion ({@code StandbyApplier}).
 *   <li>Only images change a standby's rows: no client ({@code ModeGate}), and no expiry or purge ({@code RowCleaner}).
 *   <li>Of the promotions at one location and a lift of its fence, at most one succeeds ({@code StandbyFiles}).
 *   <li>No read is served from the start of a backup's load ({@code BackupLoader}) until the step after it has ended ({@code StandbyState}).
 * </ol>
 */
@NullMarked
package io.rangeview.backup.standby;

import org.jspecify.annotations.NullMarked;
