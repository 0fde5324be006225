# A read with a clustering `IN` was refused without a fault (open)

**Found by** the simulation, in 1 of 200 new seeds at 4a40b14e: `scripts/simulate --scenario dead_node --seed 9400118 --workload transactions`.

**How it showed.** Under constant logged batches on its partition, and before the first fault, a read of two rows ended in `Unavailable`: "An unfinished logged batch has locked rows of this page". No answer was wrong.

**Cause,** from the code and not traced. A later request of one page continues in the first one's snapshot, and is refused if a batch had locked its rows when that snapshot was opened. The page starts again only a few times.

**Why it is open.** No fix was tried, and it has no scripted test.
