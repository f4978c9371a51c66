# Writes to a rehearsed restore were saved in the live cluster

**Found by** an independent test of backups. With two of a rehearsal's three nodes up, `braid put` saved 60 test changes in the live table.

**Cause.** A restored catalog has the live nodes' addresses until it records the new ones. The library followed them, and checked only the cluster's id, which a restore keeps.

**Fix.** At an address that it was given, a client [asks for the history](../drawn-histories.md#clients) of the server that the user named, and any other node refuses before it reads a request. A recovery in a rehearsal no longer takes the live nodes for its own.

**Cost.** After a restore, a running client must reach one of its named servers.

**Test.** `RehearsalTest`.

**Left.** Status in a rehearsal still shows the live address of a node that has not started.
