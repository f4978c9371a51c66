# A prefix feed's lag counts other keys

**Found by** a review of the manual. **Open.**

**How it shows.** A group on a prefix feed has one change to do, and its partition has ten of another prefix. The lag is 11. It is never too low.

**Cause.** Lag is a difference of sequence numbers, which count all of a partition's changes.

**Why it is open.** No fix was tried. An exact figure needs the keys. Either each measurement expands the group's whole backlog, for every round of the metrics,
or shards keep a count for each prefix with every window, which a feed that is made later would lack for the history before it.

**Test.** The known issue `prefix-lag-too-high`.
