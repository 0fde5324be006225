# A move missed the simulation's recovery timeout

**Found by** `witness_layout_changes` seed 190 with `transactions`, at 9216da41. `layout_changes` 21 and `two_dead_nodes` 1191 had failed likewise on earlier builds.

**Cause.** Each chunk of a base snapshot took one task of a background worker on the source, and one on the receiver, and neither side started the next before that had returned.
The simulation divides the chunk size by up to 2,000, and such a task took about 4 ms. That gave 230 chunks a second, whatever the window. Copies of the busy range took 30 to 68 s,
outlasted the Raft log, and so needed a further round of changes. The range had three such moves in sequence.

**Wrong guess.** We suspected row snapshots. The longest rounds copied files.

**Fix.** The source reads up to eight chunks or 1 MiB in one task, and the receiver stores all waiting chunks in one (`TaskBatcher`).

| Simulated seconds until the run ends | Before | After |
| --- | --- | --- |
| `witness_layout_changes` 190 | Timeout at 237 | 83 |
| `two_dead_nodes` 1191 | 243 | 73 |
| `layout_changes` 21, whose trace no longer had the slow copy | 76 | 73 |

**Not measured** on real processes. There a task reads two to four chunks, so the gain is smaller.

**Cost.** Up to 1 MiB more for each outgoing snapshot, counted with its window.
