# The status page

## Problem

One node down, two nodes down and a rebuild all showed the same amber "Not healthy". After a dead node's timeout the page said
"Healthy, 3 of 3 nodes up". A frozen node stayed "Healthy" for 8 s, each refresh cleared the selection, and at 390 px a lag of 550
read "55".

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| Do requests succeed? | Count refusals, which an idle cluster lacks; or derive it from majorities, leaders and fresh replicas, which misses overload | Both. A range is out at once without a majority, but only in its second status without a leader: otherwise a kill can flash red during its elections |
| When does a share move? | Each node times the failure itself; or the metadata leader reports its own timers | The leader. An election or an outage restarts its timers, which no other node sees |
| How is a frozen node noticed? | A short timeout on the dashboard; or a second request | `/health` every second, with a timeout of 1.8 s. A dashboard waits up to 3 s for other nodes, and is polled only every 6 s at 300 nodes |
| How does a selection survive? | Patch the DOM; or pause the table | Pause it, visibly. The busiest partitions change places, so a patch would put another key under the selection. The headline never pauses |
| How long did a job run? | Store the end of its time in the queue; or show what is stored | "Submitted" and "End", which need no new field in the metadata |

On four local nodes with `node_down_timeout` 40 s, the page named a killed node after 1 s and promised its move in 40 s; the move showed
42 s later. It reported `SIGSTOP` of its own node after 2.5 s. The first version then offered no link, because it linked only to
nodes that had been up, and a node that is cut off sees none.

The browser test used Chromium's `--dump-dom`, which cannot click, select or wait for a change. It now uses Selenium.

## Measured lag

The page showed only the proofs' bound: 308 to 493 ms for every view, also without traffic, while `bench` measured a p99 of 15.6 ms.

| Option | Result |
| --- | --- |
| Ask for proofs more often | Not built. A proof costs a read index for each range, and still measures no row |
| Write probe rows | Not built. It needs a table of its own, and measures only that table's view |
| The source times its own apply until the subscriber's acknowledgement | Not built. It needs no common clock, but a follower learns of a commit late and then lets entries accumulate, which is most of the lag |
| A live frame carries the cluster time of its first entry, and the subscriber subtracts that after its write | Chosen. Each entry has that time already |

The cost is 8 bytes and one callback for each frame, and one clock read for each batch of the view writer. Nothing is added to a write's own messages. Its CPU time was not measured.
The figure starts at the proposal, where `bench` starts at the acknowledgement and includes its own read. On three nodes at 200 writes/s, on overloaded cores, `status` showed
p50 21 ms and p99 110 ms, while `bench` had p99 67 to 103 ms in those seconds and p50 29 ms over the run. In a second run, `status` showed p99 247 to 251 ms, and `bench` 225 to 475 ms. Cluster time keeps one wrong wall clock out of the figure: with an error of 0.4 s or an hour,
`MeasuredLagTest` measures under 50 ms.

A catch-up merges changes and has no times, and a stalled feed has no rows. So the bound stays beside the measurement.

## Failed backups and other faults

| Fault | Cause | Fix |
| --- | --- | --- |
| A backup to an unusable location left no trace | The request fails before its job exists | A metadata command adds a failed job. Keeping the failure in the node's memory would hide it from the other nodes and lose it at a restart |
| A repair after a dry run reported 0 rebuilt rows | The dry run rebuilds the segments, and rows were counted only by a second scrub, which it omits | The segment reports its rows when it completes. A second scrub would make a dry run wait for paused jobs and disk space |
| A resumed rebuild fell from 15% to 0% | Resuming discards the reports, because they also state that other replicas are ready | The page keeps the highest value. Keeping the reports could take two slots out of service |
| "dropped view 5" | Jobs name a view by its id | The schema change writes the name into its jobs. Writing it at the job's start would miss a rename |
| One spike flattened the latency chart | A linear axis | A logarithmic one. Clipping would hide the spike |
| An outage linked to dead nodes | A node that is cut off needs those links | They are in the details, and the banner has one next step |
