# An old disk never serves alone

**Problem.** A log with one voter names nobody whom it could ask. It waited 1 s for the nodes in its own copy of the catalog, and then led. So the survivor of a forced recovery, started first on its disk from when it was alone,
took writes. The two sound nodes then stopped with `WRONG_CLUSTER`, and were told to start on empty folders. An independent test showed that on real nodes. A node that had grown from one did the same, if it listed only itself as founder.
[The earlier rule](only-voters.md) took both for cases that nothing can show. That is true of the disk, but the node need not serve.

**The invariant came first.** `OldDisks` draws one node's disk from any moment around a recovery or a growth, and starts it first. On the old code 8 of 30 runs took writes alone. With the rule, 0 of 100 did.

**Chosen.** An only voter that restarts waits for every node that may have become a voter since. One survey asks them all, and takes the newest catalog. A node with a later log is then asked as a member.

| The log | It waits for |
| --- | --- |
| A shard's, with a confirmed catalog | The voters that the catalog names. No node votes before that, and a shard does not grow while its takeover is open. |
| A shard's, if the catalog is unconfirmed or was recovered after it | All nodes. That catalog may come from the same old disk. |
| The catalog's | All nodes. |

A disk from when the cluster had one node knows no other, so only the settings can help. A node that lists only itself therefore takes no second node. The founders' check then holds any such disk.

| Option that lost | Why |
| --- | --- |
| Wait only for the shard's nodes in the disk's own catalog | Tried. That copy names only the survivor. |
| Wait for most of the other nodes, but not during a takeover | Tried, and it closed the first case. But a shard can have grown onto any one node, and a disk can be from the midst of the takeover. |
| Ask all nodes through the replica's own inquiry | A node without a replica does not answer it. |
| Give no shard a second voter until every node lists three founders | It needs a new field of each node's card. Only the first node's list matters, and it leads the catalog when the second node applies. |

**What the first attempt broke.**

| What failed | Mended by |
| --- | --- |
| The command no longer outlasted a power cut of the catalog's survivor: 5 of 11 cases of `RecoverAllTest`. | A retry of an unfinished plan is the operator's word that its silent nodes are still gone. |
| A survivor waited for ever for nodes that had come back at new addresses, since recording those takes a leader. | It believes their greetings while it waits. |
| The independent test itself restarts a lone survivor on a moved folder, and expects service. | `accept-move` already says that no node has run since. It now vouches for the folder for one start. That also spares a careful operator a second recovery. |
| In 1 of 60 later runs, a disk from a one-node cluster's first moments still served. Its saved copy of the catalog did not yet say that the cluster had formed. | The founders' check also goes by the catalog's log. |

**Cost.** A lone survivor that restarts needs the other nodes or an operator. So does a first node whose newcomer dies before it votes; a second later the shard would have needed that node anyway. Growing from one node takes a restart.
The change added more code than it removed: the old rule was short because it guessed.

**What is left.** The disk knows only the nodes of its time. It goes on if all of those answer and none has heard of later ones, or if the settings were rolled back with it.

## Given-up nodes that start without their third

Two given-up nodes that recorded the survivor as absent can elect a leader by themselves. They [asked around](asking-around.md) first, but took silence for no news. Now a shard that starts without one of its voters also waits until
the catalog's leader has confirmed the node's copy. The catalog's own replicas cannot wait for that, so a given-up majority of the catalog still serves, as does one that never stopped.
The sample of 12 nodes therefore stays: it is all that the catalog's replicas have. **Cost:** with the catalog down, one voter dead and the other two restarted, the shard waits for one of those to be mended. `ColdStartTest` has both sides.

## Newer folders among backups

Two newer folders beside one backup are a [lookalike](lookalikes.md) of a backup in which one replica was behind. So the operator must say more: `braid node restore` takes the time of the backup, and refuses a folder with a later entry in any shard's log.
It goes by the shard's dates, since stamps stay ahead after the clocks have gone back. `OldDisks` checks that every snapshot passes at its own time, and that the latest folder does not.
That check was at first exact, and 1 run in 300 was refused by 2 ms: an entry is dated at the end of its tick. The command stays exact, since its refusal names the time to give, and the check allows that tick.

| Option that lost | Why |
| --- | --- |
| Require the time only for a folder that is no copy | Earlier scripts would go on working, but copies of two different backups would still pass. |
| Go by the files' times | A plain `cp` resets them. |
| Check the catalog's log too | Its stamps leap a day at a forced recovery. Tokens and the retention are put in doubt by a restore anyway. |

`recover --force --stopped 0,1` was proposed too, and not built. The preview names the silent nodes, and `--force` applies only that plan. Typing their ids again tells the cluster nothing.

## Rollbacks that nobody names

No node can tell one from a power cut, but a reader's cursor can. If a cursor's history is not the shards', and the catalog has no record that the cursor does not know, the doctor reports `ROLLED_BACK` until a restore is announced.
Counting records was not enough: a backup that is restored twice gives two histories with one record each. So the last record must also be older than the cursor. The alarm ends after an hour, since any reader can make up a cursor.
