# Whose retention

## The problem

In 0.3.0 each node trimmed by its own file. A shard's leader trimmed what a majority of its replicas called old, so three
added nodes with the default 24 hours deleted six days of a seven-day cluster as soon as shards had moved to them.
`retention.size` was worse: one replica's wish was enough, by design, since it protects one disk. `ClusterRetentionTest`
loses changes on 0.3.0 in each of its six cases: joining, restarting and founding, each by time and by size.

I went through the other settings for the same fault, one node's file harming the cluster:

| Setting | Harm | Now |
| --- | --- | --- |
| `replace.after` | One node with `1s` got any peer that restarted declared lost, and its replicas rebuilt. | The cluster's. |
| `tuning.tick` | Writers take up a node's tick, so `10s` on one node would hold their writes. By reading; not run. | At most 200 ms. |
| `zone` left out | The node passes for a zone of its own, and may share a real one with another replica. | A new node is refused where all others have a zone. A misspelt zone cannot be told from a new one. |
| `cluster.size`, `cluster.shards` | The file of whichever founder leads decides, once, before there is data. | Left. |
| `id`, `data`, `cluster.founders` | Refused already when they clash. | Left. |
| `tuning.ring`, `max.connections` | Only that node. | Left. |

## Options

1. **Refuse a node whose file differs.** Nothing to store, but then no rolling change is possible, and status has nothing to show.
2. **The longest file wins, always.** Never deletes early, but a node with the default file would lift a size limit or
   turn one hour into a day. Keeping data too long is a fault too.
3. **The catalog's record, changed only by a command.** The plain answer, and what I built first.
4. **As 3, and the cluster also follows when every file asks for more.** Chosen.

I moved from 3 to 4 on finding that a test and the audit raise the retention as the docs of 0.3.0 said: edit all files and
restart. Under 3 an operator who did that would lose history with only a line in the log. Under 4 no file can shorten
anything, and no single node can lengthen anything. The first `cluster set` ends the files' say, or a forced
shortening would be undone by files that nobody has edited. A node's file reaches the catalog in its card, so this takes
no survey.

`retention.size` stays a limit for each node, but one number for all. Nodes hold equal shares, and a limit on one node
deleted history from its peers anyway.

## A cluster from before

It has no record, and trims nothing until it has one. It adopts the most that any known file keeps, once that is sure
to be no less than the files kept together:

- By time, a shard kept what the middle one of its three replicas kept. The longer of any two is at least that, so a
  majority of each shard's replicas is enough, and one dead node does not stop trimming.
- By size, a silent node may have had no limit. So a limit is adopted only with every replica's file known. If only some
  nodes had a limit, the cluster has none, and the doctor names those files.

## A copy that is behind

A node that returns with an old copy of the catalog may hold a limit that was lifted meanwhile.

- My first guard was that a wish names its settings, and the leader ignores others than its own. The test still lost
  8,000 of 30,000 changes: the returning node was the preferred leader, and believed itself.
- Next the leader asked the catalog before each trim. That is exact, but trimming then stops in any outage of the catalog,
  and disks fill. `PruningTest`, which trims on nodes that hear no news of the catalog, showed it.
- Now a node trims only once its copy has been current since it started. A running node that is cut off from the catalog
  goes on by the last settings that it heard, as it does with tokens. So a raise reaches a cell that is cut off only when the cut heals.

A change names the settings that it replaces. With a ticket instead, a late repeat of a forced shortening could undo a
later raise.

## Full disks

The remedy for full disks used to be a line in a file, and is now an entry in the catalog, so I tested it with every disk
full. The change committed, but 10 of 12 shards never trimmed. The writers' backlog filled the journal as soon as there was room.
`FullClusterTest` holds that case.

## For later

The record is `settings/`, and readers go through `Catalog.settings()` and `retentionMillis()`. A retention for each table
can be another kind of record, with these as its default.
