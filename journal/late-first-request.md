# A connection's delayed first requests followed a `TRUNCATE`

Found by an independent model tester (write order). A proxy withheld the first inserts of a connection for 20 s. They returned after their retries had been truncated.

## Cause

A connection measures delay against its own earlier requests, and had none.

## Fix

For the first 500 ms of its traffic, the age of a timestamp counts as delay, unless it exceeds the connection's age. Nothing tells such a request from one of a slow clock, and a timeout is the safe answer.

## Test

`LateRequestDetectorTest.firstRequestsAreLateUnlessTheirTimestampsPrecedeTheConnection`.

## Cost

If a clock is over 2 s slow, the first writes on a connection that has been idle for longer get `WriteTimeout` if their table was truncated or replaced within that offset.
