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
| Refuse every short value (inferred; [measured below](#the-first-value-of-a-field)) | All refused | All refused, so each `ALTER TYPE ADD` stops every running application |
| **Read the replaced value, and refuse if it has an omitted field** | None erased, 200 refused | None fails. The read is within the noise of 0.6 to 0.8 ms a write |
| Not built: copy the stored field into the new value | Right | Wrong once another client writes the field: a new address would keep the old floor |

`OmittedFieldCheck` ends the loss of stored data.

## The first value of a field

That request and the stored row equal those of the last column. Each figure is one run on three local nodes.

**Node statements: fixed.** Driver 4.10 encodes an `EXECUTE` again after `Unprepared`, with the new metadata. So a short value now gets a [challenge](../../design/late-attempts.md).
A plain `Unprepared` would loop forever for an application that binds a `Buffer`; the equal resend passes. After `ALTER TYPE ADD` and a restart of all nodes, 640 of 640 writes lost the field before, and none does now. None fails.
A batch keeps the metadata of its first attempt, and a request without a driver timestamp cannot be challenged.

**Python: three failed attempts.** Driver 3.25 binds `(5,)` and `(5, 6)` to equal bytes, and never replaces a statement's marker types.
The commit "Prototype refusals of omitted fields and of untimed resends" has the code and the script. The last two rows ran only the driver's encoder.

| Option | An application that sets the field | One that does not know it |
| --- | --- | --- |
| Apply a short value (kept) | 200 of 200 fields lost | 0 of 200 refused |
| Refuse it | 200 refused, none lost | **200 of 200 refused** |
| State a spare field in the marker's type | A tuple sends it | **`IndexError` for a tuple, `AttributeError` for an object** |
| State the marker as a tuple | A tuple gets `ValueError` | A tuple passes; **`TypeError` for an object** |

## Test

`AlteredMarkerTypeTest`. The test of the first value is expected to fail.

## Cost

A rename needs new driver sessions for statements that bind the type. A node remembers 20,000 pairs of a client and a
statement with a user type.
