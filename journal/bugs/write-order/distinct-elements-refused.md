# A late batch is refused after a write to other elements

**Found by** an independent model tester (write order). Open; no fix was attempted.

**How it showed.** A late logged batch was `Invalid` after another client's write with which it commutes. No data was wrong.

| Late batch | Foreign write | Refused |
| --- | --- | --- |
| `m[1]` (control) | `m[2]` | 0 of 10 |
| `m[1]` and `n[2]` | `m[2]` | 10 of 10 |
| `m[1]` in row 0 and `m[2]` in row 1 | `m[2]` in row 0 | 10 of 10 |
| `m[1]` and an append to list `l` | `m[2]` and an append to list `o` | 10 of 10 |
| `m[1]` | `m[2]` with `USING TIMESTAMP` | 10 of 10 |

**Cause.** The [hashes of element keys](batches-refused-beside-own-condition.md) omit the column and the row, all lists share one hash, and one shared hash counts for the whole write.
A write with its own timestamp counts as one to every element.

**Tests.** `LateWriteTest.lateBatchSucceedsAfterAnotherClientHasSetItsKeyInAnotherRow` and `lateBatchSucceedsAfterAnotherClientHasSetAnotherElementUsingATimestamp` are expected to fail.
`lateBatchSucceedsAfterAnotherClientHasSetAnotherElement` is their control.

**Untried:** hashing the column id and the row with each key, which changes the outcome of log entries.

## Conditions of the open cases

- **A late logged batch is `Invalid` although another write has changed only other elements.** A batch that names that write's key in another map, set or row of the partition, or edits any list if that write does too; any element write with `USING TIMESTAMP` to the same column.
