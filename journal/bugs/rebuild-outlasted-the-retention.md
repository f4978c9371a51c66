# Under heavy writes, a rebuild took longer than the retention

**Found by** a review of the audit's results.

**How it showed.** At 62 MB a second and a retention of 40 s, an emptied node was ready after 44 to 50 s.

**Cause.** Copies had a fixed 128 MB a second, and history grows while it is copied. That gives 38 s for the copy alone. From 128 MB a second of
writes it would never have ended. This is worked out from the code.

**Fix.** The source says how fast it is written, and `CopyPace` adds twice that. A copy then catches up within one retention at any rate, if the machines can.

**Cost.** A rebuild under heavy writes takes more of the network and the disks.

**Measured** once, on three real nodes of a busy machine, with `braid bench`: 25,000 writes of 6 KB a second, which stored 41 MB a second on each, and a retention of a day, so that nothing expired.
An emptied node copied about 190 MB a second, and was ready with 1.4 GB some 11 s after its start, while the writers kept their rate. Rates above 128 MB a second were not measured.

**Test.** `CopyPaceTest`, of the pace alone.
