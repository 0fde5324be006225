# An unfinished batch failed the index lookups and `SERIAL` view reads of all tables

**Found by** the project's own load tests, and listed as a known issue of 0.4.0.

**How it showed.** While a logged batch on a table with a view stayed unfinished, no read that needs a new proof was answered, whatever its table.

**Cause.** A proof excepts whole ranges, and a range answers only once all its parts are applied.

**Fix.** If a range still waits after 20 ms, and only for parts, the source sends a second proof with the same stamp. It includes that range, and excepts the views of the parts' tables.
A subscriber already takes the union of such proofs, and 0.4.0 knows excepted views, so no message changes.

**Rejected.** Excepting those views in the only proof: it would except them for all ranges, so all their feeds would change their source, and admission would count them as late.

**Test.** `UnfinishedBatchProofTest`.

**Cost.** A second message for each stream in such a round. The views of the batch's own tables still wait, because it may have been seen elsewhere.
