# Only a command begins a history

## The problem

Up to 0.5.0 nodes guessed when a history began.

- Founders on empty disks took that for a first start. With the other nodes down they made a second cluster, which took writes.
- A restored cluster kept its identity, and used the same terms, indexes and stamps again. A folder from its lost future could join it. Once the restore was on record,
  three rules turned such a folder away, two of them by clocks. Before the record nothing did: `EarlyNewerFolderTest` showed the cluster taking the newer catalog.

No rule can do better. A first start and a start after losing the founders' disks have the same files and messages, and so do a newer folder and a node that is merely ahead.
None of the choices below is about speed, and nothing was timed.

## Founding

| Option | Outcome |
| --- | --- |
| A cluster id in the settings | It stays in the file, so empty founders would found again, now under the old id. |
| An offline command that formats each founder's folder | Under an orchestrator it ends up in the start script, which is the old guess again. |
| **A request to any running node** | Chosen. It is one step whatever the size, and the first token guards it. |

Operators do put a command that is safe to repeat into scripts. So a founder also waits until `cluster.size` nodes have called it, all empty. An
[earlier entry](bugs/empty-founder-second-cluster.md) dropped that, since placing the shards waits for them anyway. But by then the founders have a second id, and the nodes with
the data stop. With the rule, they bring the founders back. The price is that status counts the nodes that have called, and does not list them.

The node that is asked first checks with all founders, and only then orders. An order that one founder kept while another refused could found a cluster long after the command had failed.

## Restoring

The operator's name goes into each folder and into greetings, and nodes of different names refuse each other's links. That deleted `LostReplicas`, the comparison of an
epoch's time with a restore's, and the clock in the catalog's branch number, which now only rises by one.

| Question | Choice | Why |
| --- | --- | --- |
| Who stops? | A node whose name most founders lack | The first idea was that a node stops when it meets a later history. But a backup that is restored for a drill dials the addresses in its catalog, and would have stopped the live cluster. |
| How is a named restore told from an unnamed copy? | The folders have a name that the catalog lacks. The record of the restore adds it. | A flag in the folder would travel into the next backup. |
| What does an empty folder take? | The name in the first greeting that has one | Taken with the first catalog, it would leave links to both histories open until then. |
| `recover --restored`, on a running cluster | The catalog draws a name, and lists the nodes that may change to it: those that run or hold replicas | Nodes hear of it at different times. Without the list, either a slow node is turned away or a newer folder is let in. |
| Restores of 0.5.0 | Their branch number becomes their name | Their newer folders stay out, though the old rules are gone. |

`recover --restored` counts every shard as restored, also when only some are held. Sparing the others would hide a restore that put back files on some nodes and blocks on the rest.

## What is left

| Limit | Why |
| --- | --- |
| A rollback of whole disks that nobody names passes for a power cut. | Every byte is as after one. `data.snapshots` holds the shards after each start of all their nodes, and so costs an operator's command and errors for clients after every power cut. It is therefore off. |
| So does an unnamed backup without an anchor. | It equals a folder at its first upgrade. Named, it is safe. |
| A name that is given to a newer folder, or to two restores of one backup, fences nothing. | A rolled-back folder looks like a newer one, and a backup knows no later name. |

## In the simulation

Every run checks that no node has a cluster id before the command, and that none ever has a second. A series of losses restores files or blocks, named or announced, first starts
nodes on empty or newer folders, and brings a newer folder back later. What can be read afterwards must be what could at the backup.

## When most founders have newer folders

A restore is often made because hosts are dead, and dead hosts come back. With one backup restored and recovered, two founders returned on their old folders. They were most founders,
so the restored node stopped, and its message advised an empty folder. That would have deleted every write since the restore. With `data.snapshots` it took no slip at all: a forced recovery
then needs an announcement, which renames only the survivor.

| Option | Outcome |
| --- | --- |
| Only a better message | The history that was given up is still the one that runs. |
| The restored side ignores its ancestors | Both sides run, and both can take writes. |
| **Greetings list the histories that a recorded restore has ended** | Chosen. A node stops if a founder that it has dialled itself lists its name. The other side runs on only if it has a founder to say that. |

A drill that dials the live nodes still stops nothing. The price is that a drill's folder, started at a live founder's address, stops the live nodes until it is taken away.
[Drawn ids](drawn-histories.md) have since closed several gaps that names left.
