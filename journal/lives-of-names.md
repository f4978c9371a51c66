# The lives of names

## The problem

[Named writers](named-writers.md) rested on one rule: a mark goes back only with its shard's changes. Independent tests broke it twice. A recovery [revived the marks of a dropped name](bugs/recovery-revived-a-dropped-name.md), and a successor [kept marks for changes that its predecessor lost](bugs/resend-dropped-after-a-move.md). Both times a change was answered as saved, and was not.

## Lives

A life lasts from a name's first opening to its drop. Claims and marks carry it. An opening first claims every shard, then picks the life, and then settles the shards that differ. The options were only reasoned, and the chosen ones tested.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who names the life? | The opening, once it has heard all shards | The home shard at its first claim. A home that has lost the whole name would then delete the others' good marks, and the resend would be saved twice. |
| What is its id? | The epoch that began it | A random number. Two nodes can work on one bid, and the slower one would delete the marks of the faster. |
| Lives differ | The highest wins, also over the home's | Refusing the opening until the name is dropped, which is needless |
| A shard has no life | It proves a drop if it has lost nothing since the life began, because no change is saved before all shards have it | A tombstone for each dropped name, of which there is no limit |
| A drop that is cut short | Its first step takes the life from the home, so the next opening finishes it | |

If every shard goes back to before the drop, the old life is whole again, with its checkpoint, and only the program can tell.

## Gaps

| Option | Verdict |
| --- | --- |
| Save the lost changes again | Wrong if a later change of the key has followed. |
| Refuse every covered resend in a recovered, ended shard's slots | It also refuses after recoveries that cost the name nothing. |
| Refuse until the next checkpoint | A resend in several requests saves a checkpoint before it reaches the gap. |
| Let the program skip the gap's positions | Other shards' marks would pass changes that they too have lost. |
| **Keep the gap at home until the loss is accepted** | Chosen. It takes one new option. |

A gap ends at the mark that the successors inherited. If they have deleted that for a higher one, it ends there, and may name changes that were not lost.

## Checks

`DroppedNames` has four programs that drop their names amid moves and a loss. Without lives and gaps, 7 of its first 20 seeds fail with a change that was answered as saved. With them, one of 300 further seeds failed: the error named only the gap that it had met, while accepting the loss accepts all. It now names the span of all.

The first version let rivals outbid an opening while it settled. Seven of 119 seeds of `RivalWriters` then never opened the name after a loss, though its 20 fixed seeds passed. The home shard now has rivals wait for up to 3 s, and is settled last.

One of 200 later seeds restored a backup from the middle of a drop, of a name that was older than its logs' version 9. Such a life has no stamp to compare, so the home shard now notes that a drop has taken its life.

Another seed showed that a new cluster's first names got that old life too, since logs adopt the version a little after the catalog. Such an opening now waits for them.

## What remains

A name from 0.7.0 keeps the life that it has until it is dropped. If that drop is finished, and then every shard is recovered, some from before the drop and some from after, nothing tells the drop from a home that has lost the name. The old marks then hold.
