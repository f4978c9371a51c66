# Dropping old layouts

**Problem.** A feed kept every layout, so about 1,300 moves of a feed with 500 streams filled the catalog's 4 MiB for good. But a
cursor names no layout: its stamp picks one. With a layout gone, an old cursor would be read under another, the check for expiry
would look at the wrong partitions, and the reader would miss changes without being told.

Only the chosen options were built. The others lost by argument, and have no figures.

## What is kept

| Option | Why it lost or won |
| --- | --- |
| A larger catalog | Every node rewrites its whole copy on a change, and the catalog must fit in one checkpoint. It would still fill. |
| Layouts as differences from the one before | A resize changes most ranges anyway. It would still fill. |
| One horizon for the feed | It expires the cursors of streams that no dropped move touched. |
| **A horizon for each stream** | Its last dropped hand-off. A reader before it is refused, and one at it still gets the hand-off. |
| Also the last trimmed change of all that the stream ever owned | It would spare the cursor of a stream that was idle throughout. That takes a question for each stream and shard, and a merger that can skip hand-offs. |

The price is that such an idle stream's cursor expires. So nothing is dropped until the catalog holds 1 MiB, and a group writes a
checkpoint once it is past a move, even with no change.

## When a layout may go

Its age says nothing: a slow clock writes old stamps, and a size limit trims shards unevenly. So the catalog's leader has every
shard of the feed close the layout's end, and counts. The layout goes only if no shard keeps a change up to there.

## Fences

Fences outlive retention, so they grew too. Deleting them with their layouts would let a merger whose node has missed those moves
run on under its old layout. A stream's old fences are merged into one that stands at the very beginning, so that merger waits,
learns of the horizon, and is refused. In `PruningTest`, 200 more moves leave the catalog within 20 bytes of its size, with as many
fences.

## Older releases

A node of 0.2.0 ignores horizons. The first version waited until every node had reported a newer release, and left the rest to a
warning in the changelog. A machine restored from a backup would have defeated that. Now such a node's links are refused, and so is
a data folder with horizons under 0.2.0. Older clients are not affected, since only nodes choose a layout for a cursor.

## Can the tests fail?

Each rule was removed in turn, and a test of `PruningTest` failed each time. Seeds 1 to 1,000 at first noticed none of the first three, so
half of the runs that trim now make 30 moves.

| Removed | Random runs that now fail |
| --- | --- |
| A merger checks the horizon | 4 |
| No shard keeps a change of the layout | 0 |
| A merged fence stays | 0 |
| A group checkpoints past a move; every node must answer; an older node is refused | not run |
