# Neither retention nor a drain freed a single full disk

**Found by** a tester. One disk filled before the others. When its changes had expired, the node kept them and stayed out until it was restarted. Drained, as
status advises, it "held nothing" and still had every history file and no room.

**Cause.** Each way to delete needed room first. A replica that was left behind could drop only the files before its own open one; that file and those of failed copies
went once a checkpoint had been copied. It heard of trims only if a majority was full. A replica that had moved away went only once the catalog's file and a tombstone were saved.

**Fix.** A leader tells each full member how far it has trimmed, and one that is left behind deletes all files that start before that. A full node deletes the history of a
replica that has moved away or was left out of a recovery as soon as the shard's own nodes show that they hold it, and saves the rest afterwards.
If such a replica is needed again, the missing files count as damage, and are repaired.

**Cost.** One message a second for each shard of a full node.

**Tests.** `FreeingRoomTest`: `retentionFreesASingleFullDisk` and `aDrainFreesAFullDisk`.
