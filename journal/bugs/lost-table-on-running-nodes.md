# A lost table's changes lay on nodes that never stopped

Seed 2402481 on 116de6b2 reported five acknowledged changes as deleted without a chance to salvage them. A recovery of the catalog had lost their table. Their shard was not recovered, so its nodes
did not stop, and nothing told the operator to look there. The changes were whole on those disks, and `node salvage` prints them under the table's id.

The command now says so whenever it lists a lost table, and `RivalHistories` follows that advice, but only if a folder has listed one, and only for unnamed tables.
That check is looser than its first form, which looked only at stopped nodes. Such changes still expire with retention, whether or not anyone has salvaged them.
