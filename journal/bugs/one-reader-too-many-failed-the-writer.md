# One subscription too many failed a client's writes and other readers

**Found by** a tester (`library/06`).

**How it showed.** They ended with `TOO_LARGE` at the 16,385th.

**Cause.** The refusal closed the connection.

**Fix.** Only that subscription is refused, with `OVERLOADED`, so it waits or goes to another node. A final error would let a failover end a reader.

**Cost.** None.

**Test.** `SubscriptionLimitTest.aReaderBeyondItsConnectionsLimitWaitsAndFailsNoOther`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
