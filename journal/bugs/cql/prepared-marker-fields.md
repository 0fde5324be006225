# A prepared write stored null in an added or renamed field

Found by an independent model tester (clients). After `ALTER TYPE`, a Node session read a value, changed one field and wrote
it back with a statement that it had prepared before. The write was acknowledged, and the renamed and the added field were
null.

## Cause

Drivers encode an object by the field names of their cached marker metadata, while results carry the new names. The
statement's id outlasted both changes, so nothing refreshed that metadata.

## Fix

After a field is added, a node answers `Unprepared` until that client has prepared the statement again, which refreshes the
Node driver's metadata. Evicting the statement, as Cassandra does, would reach only the first client.

A rename changes the id, so the old statement is `Invalid`. Refreshing is no fix there: an application that still uses the
old name would then lose the field.

The Python driver keeps its old metadata when it prepares again, also with Cassandra, and so still omits an added field. The
bytes are those of an application that never knew the field.

A second tester showed that the refresh also misses some writes of the Node driver: the retry of a batch keeps the old metadata,
so do requests that are already encoded, and the driver discards what it prepares for a restarted node.

Both drivers encode every field that they know, so a value that ends early shows old metadata. It does not show whether the application set the field.
With the Python driver and one node, after `ALTER TYPE ADD`:

| Option | 200 cycles of read, change and write, on values with the new field | 2,000 writes of an application that never uses the field |
| --- | --- | --- |
| Release 0.3.0 | 200 fields erased | None fails |
| Refuse every short value (not run: each of these writes is short) | All refused | All refused, so each `ALTER TYPE ADD` stops every running application |
| **Read the replaced value, and refuse if it has an omitted field** | None erased, 200 refused | None fails. The read is within the noise of 0.6 to 0.8 ms a write |
| Not built: copy the stored field into the new value | Right | Wrong once another client writes the field: a new address would keep the old floor |

`OmittedFieldCheck` ends the loss of stored data. The first value of the field in a cell is still dropped by the driver: that request and the stored row equal those of the last column.

## Test

`AlteredMarkerTypeTest`. The test of the first value is expected to fail.

## Cost

A rename needs new driver sessions for statements that bind the type. A node remembers 20,000 pairs of a client and a
statement with a user type.
