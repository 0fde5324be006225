# Five replicas

## Problem

Every view read needs a proof from every base range. At 60 nodes, 40% of the node pairs in different racks share a range, so two dead nodes
stopped all view reads until one returned, and two lost disks lost writes. On 12 nodes, all view reads and 3% of the writes failed from 8 s after the second death.

## Layout

| Option | Verdict |
| --- | --- |
| Views on all five replicas | The least code, but views hold two thirds of the bytes of `full`, and one copy of three answers anyway |
| A separate placement for views | A second range map, and moves for each |
| **Slots 0 to 2 hold the views, and 3 and 4 only base rows** | Chosen. Pairing by rack, `rebuild`'s three phases and the drivers' ring stay as they are, and a change of layout moves no view |
| Three replicas and two witnesses | Not built. They would take slots 3 and 4; `ReplicaLayout` separates the voter count from the replica count for that |

- The preferred leader is a view replica, because the drivers' ring and `CacheAffinity` name the same node for writes and view reads.
- Counting rack conflicts in pairs gives 2, 2, 1 by itself. Conflicts between view slots count twice, or a replacement could put two views in one rack.
- One load figure would let a new node take only slots without views. So view slots are balanced first, and the others even out the totals.
- Growth passes through four voters, two of which share a rack. Ranges with four go first, so that each stays there for one copy.
- Five replicas need five nodes from the start. A cluster that grew into the layout would have four voters for days.
- A removal of slots needs only a live majority of the rest. Otherwise five nodes with a dead one could neither replace it nor return to three replicas.
- Two dead nodes of fewer than ten counted as an outage, and neither was replaced. As many as the layout tolerates now never do, even if they are a whole rack.

## Drift

One matching delta chain had counted as a majority. Among five, two replicas with equal drift would have made the three correct ones discard their rows.

| What lets a replica serve | Verdict |
| --- | --- |
| Always a majority | Followers need each other's chains for every batch, 20 messages instead of 8, or another hop through the leader. Not built |
| Always one match; a majority only discards | Two against two would both serve for as long as the fifth is away |
| **One match, until a voter contradicts it; then a majority** | Chosen. The evidence for an answer is what it is with three. Two equal drifts can answer until the first report of a third |

An audit starts at the last match of a majority, not at the last match. Otherwise a drifted pair would audit only the entries after its mistake, pass, and
could replace an intact replica that lists a write without effect. So a verified replica still asks for a majority once a second.

The decisions were spread over `ChainVerifier`, `ReplicaAudit` and `RangeMember`, and could be tested only on a cluster. They are now `DriftDetector`, without I/O.

## A change beside a dead node

A dead member counted toward the five nodes. The change then never finished, and the cluster could neither replace nor remove that member.

| Option | Outcome |
| --- | --- |
| Ask the failure detector | Not built. The request came 50 ms after the death, and a power loss closes no connection |
| Change back after `node_down_timeout` | Not built. It would silently undo an operator's decision, and a death just after the change leaves the same state |
| **Five members must answer a new query within 5 s** | Chosen (`LayoutChange`). It precedes the proposal, so apply is unchanged. After a later death, the waiting command names the node and the remedies |

## Results

| Run | Result |
| --- | --- |
| 12 nodes, 128 ranges; two nodes that share 14 ranges are killed 10 s apart, at 200 writes and 100 reads a second | None of 19,438 writes and 9,720 reads failed, and both shares moved without an operator. One run on four busy cores |
| The cost of a write | Not measured |

The simulation found one bug, which three replicas had too. A `SERIAL` read waited for a proof on a view replica that then moved away, and waited out its attempt. Two such
moves in a row failed the read (`layout_changes`, seed 6). A waiting read is now refused once its replica is cleared or gone.
