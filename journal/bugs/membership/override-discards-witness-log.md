# `recover-range` discarded writes that a live witness held

**Found by** an independent model tester (operator tools).

**How it showed.** Of five voters, a lagging replica and a current witness survived. After `recover-range --accept-data-loss`, 20 of 20 acknowledged writes were gone.

**Cause.** The override drops the other members with their logs, and the survivor applies only its own. Only a leader copied entries, and such a range has none.

**Fix.** Invariant: an override starts from the most recent reachable log. While a range has no majority, each member copies entries from any reachable one whose log is
more recent (`LogCopier`). That is safe without an override too: by the election rule, a more recent log has every entry that the copying member's acknowledgements can commit.
The admin API answers 425 until the survivor has synced the copy, and `recover-range` repeats the request. This also covers a second replica whose log is longer than the kept one's.

| Rejected | Why |
| --- | --- |
| Let the survivors elect the witness without a majority | If the override is then abandoned and the others return, one term can have two leaders |
| Keep the witness's log until after the override | It needs a new field in the range map, so a finalized upgrade, which lost nodes prevent |
| A new channel | A node of 0.4.0 closes the connection. It ignores the Raft messages of an unknown group, so those carry the copy (`ExtensionMessage`) |

**Limits.** If the witness's log has reached its size limit and dropped entries that the survivor lacks, the later ones are not applied either: that would give rows that never
existed, under a schema that may be missing. They are changes to rows that no live node has, so no fix can keep them whole. A witness that runs 0.4.0 sends nothing, and the override waits 15 s for it.

**No silent discard.** In both cases the command used to exit 0. Witnesses now report the end of their log, and the admin API refuses an unforced override while a live member's log is more recent than the survivor's.
`recover-range` recovers the other ranges, exits 1, and names that member and the `--keep` command that gives its writes up. That was run on five processes, with a gap after 650 MiB of entries.

**Follow-up.** An independent model tester (disks) lost 3,400 of 4,000 rows within 10 s of the survivor's start. The wait was skipped for an unreachable survivor, and a node that replays its log counts as that.
Only the survivor's own status now ends the wait. Without `--keep`, it must also have opened the range, and reach each other live member.

**Tests.** `OverrideBesideWitnessTest`, whose case with a gap is expected to fail, and `RangeOverrideTest`.

**Cost.** The override waits for the copy, and at least a second after the survivor's start. A survivor with a full disk needs space first. Members of such a range exchange two small messages a second.

**A witness of release 0.4.0.** An independent model tester (layouts) lost 15 and 7 of 64 writes with exit code 0 during an upgrade: such a witness reports only its commit index, which a restart rewinds.
The override now needs `--keep` while one is live, and advises upgrading it (`RangeOverrideTest.discardsTheUnknownLogOfAnOldWitnessOnlyIfForced`, which failed before).
