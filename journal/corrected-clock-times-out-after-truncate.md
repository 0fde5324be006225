# Writes time out after a fast client clock is corrected

**Found by** an independent model tester (write order). 0.2.0 did not have it.

**How it showed.** A Python client's clock stepped back by 30 s, and it truncated a table. Its inserts then got `WriteTimeout` for 14 s. Nothing was lost.

**Cause.** The driver's timestamps stand still after the step, so `ClientClock` measures a growing delay, and the writes seem to precede the `TRUNCATE`.

**Not fixed.** Ignoring the delay of a sequential client's future timestamps was considered and not tried. A slowly delivered backlog of a client with a fast
clock looks the same, and its rows would return after the `TRUNCATE`.

**Test.** `LateRequestDetectorTest.sequentialRequestsAreTimelyWhileACorrectedClockStopsTheirTimestamps`, expected to fail.
