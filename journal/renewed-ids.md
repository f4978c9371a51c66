# Each answer renews an HTTP writer's or worker's id

**The problem.** After a rollback of all disks that nobody names, an HTTP writer or worker from before the snapshot was told of nothing.
[The proof](unnamed-rollbacks.md#other-clients-and-the-retention) that no node can tell rests on a request that is the same in both runs. That is Braid's own interface, so it can change.

**The decision.** A write's answer has `writer` again, now with the log point of the last acknowledged write in each shard. The shard checks it as it does the Java library's.
A commit's answer has `worker` again, with the point of that commit in the group's shard. A lost change is committed after it was saved, so its commit is lost too.

| Option that lost (none was built) | Why |
| --- | --- |
| A parameter `after=` beside the id | That was the plan. It is a second value to keep, which can be paired with the wrong id, and its first use is a special case. |
| A worker passes its last page's cursors | They take 64 characters for each of up to 6,000 streams. |
| One point for a whole writer | A write would depend on another shard's leader, and a request's parts are not acknowledged in the order of their saving. |
| Refuse an id that is not the newest | The nodes keep no state for an id, and every program written so far would fail. |

**Cost.** A writer's id grows by 28 characters for each shard, up to the newest 128. A program that keeps its first id works as before, and is not told.
A worker whose only lost commit was of an empty page is told too, as after a named restore.

**Tests.** `UnnamedRollbackTest` has both clients, with and without a loss. The random runs excused these clients after such a rollback, and no longer do: with the checks taken out, seeds 5610002 and 5610053 fail.
On three real nodes both clients went on after a restart, and were told after a rollback (1 run).

## A retry whose sequence numbers are gone

It got `"sequence": null`, which a program could store as a number's place. The numbers [cannot be kept](bugs/late-retry-lacks-sequence-numbers.md), so the answer now says what is known:
`"already_saved": true`, and no list. `LateRetryTest` checks it.

## A join that makes its group

The frontend made the group and then joined it without a start, and [a recovery between the two](bugs/join-lost-its-group-halfway.md) gave `NOT_FOUND`. It now joins with the start in one step, as the library does.
`LostJoinTest` replayed a seed. It now drops the group whenever it can, and gave that very refusal with the two steps put back.
