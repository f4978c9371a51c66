# Telling a late reader that changes are gone

## The problem

An independent test started a team at `earliest` after retention had passed. It got 0 of 1,997 customers and `"finished":true`, with no sign that anything was missing.
A notice existed, but only for changes that `retention.size` had taken before their time. To a team that builds a copy, the cause makes no difference.

## Options

| Option | Verdict |
| --- | --- |
| Refuse the start | It would stop every sound program that wants only recent changes. Kafka's protocol has no notice, so there a feed can choose this with `--earliest whole`. |
| A second notice for age, beside the one for size | A second field in five records and in every frontend. The time in one notice already shows whether it lies within retention. |
| Tell whenever the shard has been trimmed | False for a table that is younger than the trim, or never lost a change. |
| **One notice, from the last removed change of the reader's partitions** | Chosen. It is the old lookup without its two conditions, which compared ages and dates. |

History keeps the last removed change of each partition in an index, so the answer reads no partition. A start also passes over files that are about to be trimmed.
For those, two counts from the index say whether the partitions have a change there, and the notice gives the end of the files.

The old names said "by size", which would now be false, so they changed to `trimmedThrough`, `trimmed_through` and `Braid-Trimmed-Through`.
HTTP has the time in its bodies too, since an `EventSource` cannot see a header.

## What was wrong in the old lookup

- A reader of several streams was told of all of the feed in their shards. Now it is told of its own partitions.
- A stream could have lost changes in partitions that it gave away, in a layout that has since been dropped. The stream's horizon says so, and now counts.

## What stays inexact

A prefix feed, or a stream that has moved, was told of all removed changes of its partitions. It now asks the notes that make expiry exact, and is not told if a cursor from the very start would resume.
That first left three cases, none of which skipped anything. They were ended later.

| Case | Why it stayed | How it ended |
| --- | --- | --- |
| A start passes over changes that are not trimmed yet | The notes ended at the trim, and an exact answer seemed to read an eighth of the history at each start. | The start has the note made early. That is the reading which the trim would do, so it is done once. The start waits 1 s for it. |
| The last trim has passed a move, and also has later changes | A feed without prefixes is noted only up to its last move. | The index answers for the last layout's partitions, and the note for what came before. |
| A successor's inherited changes, or a trim that had no note (seeds 1510028 and 883002) | Every stream got one floor. | Only the streams that had such a partition get it. `Pruner` drops those too while predecessors answer. |

What remains cannot be exact. If a trim had no note, its changes are gone, and only each partition's last one is known. A start does not wait for a survey that takes over a second. So the notice means that changes may be missing.

## The check

In the random runs, a library or HTTP reader from the earliest that was not told may lack no change. One that was told must lack a change of its partitions that is old enough to be gone.
