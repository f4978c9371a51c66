# Under heavy writes, a rebuild took longer than the retention

**Found by** a review of the audit's results.

**How it showed.** At 62 MB a second and a retention of 40 s, an emptied node was ready after 44 to 50 s.

**Cause.** Copies had a fixed 128 MB a second, and history grows while it is copied. That gives 38 s for the copy alone. From 128 MB a second of
writes it would never have ended. This is worked out from the code, and not confirmed by a measurement.

**Fix.** The source says how fast it is written, and `CopyPace` adds twice that. A copy then catches up within one retention at any rate, if the machines can.

**Cost.** A rebuild under heavy writes takes more of the network and the disks.

**Test.** `CopyPaceTest`, of the pace alone.
