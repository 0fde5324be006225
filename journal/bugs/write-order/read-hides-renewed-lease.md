# A read hid a value whose conditional renewal then succeeded

Found by an independent model tester (history). A conditional renewal was proposed just before its value expired, and
committed just after. A `SERIAL` read in between found no row, in 13 of 452 applied renewals.

## Cause

A condition tests expiry at the time of its proposal. A read tests it at its own time, but waited only for committed entries.

## Fix

A leader answers a read index only once the conditional writes of earlier seconds are committed (`ReadBarrier`). That also
covers the proofs of views. It allows for a coordinator's cluster time that is 100 ms ahead.

The order still relies on the cluster time: a leader that is behind by more than the read's round trip could accept a renewal
that it receives after the read. That was not seen.

## Test

`LeaseRenewalTest`, for a table and a view.

## Cost

Around the start of each second, a read can wait for one commit. While a conditional write cannot commit, as with hung disks
on a majority, its range answers no read.
