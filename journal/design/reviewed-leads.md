# Leads that needed no change to the code

Independent model testers suspected these in 0.4.0 or later. Each was checked against the code of 0.5.0.

## Already fixed

| Lead | Why it cannot happen | Test |
| --- | --- | --- |
| A proof passes a queued conditional write | [It waits for those too](../bugs/batches/conditions-see-mixed-expiry.md) | `TransactionTest.proofWaitsForAQueuedConditionalWrite` |
| A challenged Python increment leaves no resend hash | The confirmed attempt first commits a claim with that hash | `ResendGuardTest.resendOfAnIncrementThatAnsweredAChallengeIsRecognized` |
| A restore keeps a grant on a keyspace that it lacks | [It keeps one](../bugs/security/restored-grant-opens-unrelated-table.md) only if the schema of the restored time has the keyspace, and it creates all of those. A restore of one table brings no roles | By reading |
| A snapshot sends images of 32 MiB in no account | [They are reserved](../bugs/memory/large-images-in-no-account.md) | `LargeImageTest` |
| A view or archive that starts after a part's check, or concurrent parts, exceed the limits of apply | [A part is applied in steps, and a prepare sums the growth of a row](../bugs/batches/committed-part-exceeds-apply-limits.md). A row can still reach twice the element limit | `CommittedPartTest` |

## A damaged intent on the only replica

The part's write has no other copy, so nothing can apply it, and an abort would show half of a committed batch. Its client gets an error that names the damage, and base reads of its rows are refused.
Views answer with the other parts. `recover-range --keep` gives up the part and frees its rows. `DamagedIntentTest` checks this, except the views' answers before the recovery.

## The manual was incomplete

| Behaviour | Why it stays |
| --- | --- |
| A batch with a failed condition is `Invalid` if a list index is out of bounds in another partition | Both answers are true, and nothing is written |
| A role without `READ` learns a list's length from that error | Without the number, a few writes would still find the length |
| A repeated `DROP TABLE` is `Unauthorized` with a grant on only that table | A grant that outlived its table would open the successor |
| A POST without a login is not audited | A browser sends its password only after that refusal |
| A dropped counter's name cannot return | The refusal is deliberate, and names the remedy |
| A backup copies retained rows | It copies each range whole, so later backups stay valid after an `undrop` |
| `undrop --keyspace` refuses empty successors | It overwrites nothing, and `--table` replaces them one at a time |
| A clone's archive job stalls | It must not write into the original's location, and its status says so |
| A node of 0.4.0 refuses `--new-location` | That node needs no such option |
| A `TRUNCATE` fails the connector on a compacted topic, if its key converter keeps the key null | Consumers rely on the null key, and skipping the record would hide the truncation |
| A change of a row of 600 kB fails the connector | The record has both rows, and exceeds Kafka's default limit. Skipping it would lose a change |
