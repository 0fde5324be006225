# A range delete overtook writes to other rows

**Found by** a model's review of the rules for late writes.

**How it showed.** A client pipelined an update and a range delete of other rows, which arrived first. Another client wrote one of the update's cells. The update then stored only its other cells, so a reader saw
it neither before nor after that write. As a logged batch, it was `Invalid`.

**Cause.** A record has hashes of its rows, so that of a range delete stood for all rows of its partition.

**Fix.** The record of a write that only deletes ranges has the interval of their keys, and overtakes only the writes in it.

**Test.** `LateWriteTest.rangeDeleteOvertakesOnlyTheWritesOfItsRows`.

**Cost.** Two keys of up to 160 bytes in such a record. A range delete that is itself late, or is part of a write with other operations, still shares a row with every write of its partition.
