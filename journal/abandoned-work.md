# Workers that drop out before a recovery

## The problem

A worker processes changes before it commits them. If a recovery loses those, the worker's cursor shows it. A worker that has crashed or was fenced has no cursor any more,
its successor starts from a sound checkpoint, and the team's copy silently keeps changes that the feed lacks. The known issue named only fenced workers. Crashes, takeovers and a close
with a batch in hand have the same hole.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Store how far each page reaches | Exact, but a write before each delivery, and the library's workers read without their coordinator. |
| Stop every group after every recovery | Simple and safe, but it stops those too whose workers can prove that they lost nothing. |
| A note for each stream, removed once its checkpoint passes it | It adds to every seat. The removal is needless: a checkpoint beyond a lost note is lost itself. |
| **One note for the group: a stamp that all the feed's shards closed after the worker had gone** | Chosen. A recovery that keeps less stops the group until a seek. |

During an outage no such stamp can be had, so the note has no bound, and any recovery stops the group. It also stops if the worker had no stream of the recovered shard.

A session can end long after the recovery. So the group stores, for each member, the last recovery that its own cursors have passed.

## What failed

- **Stopping for every member of a recovered shard.** The manual tells an HTTP worker to join anew after `CURSOR_UNSAFE`, and its old session would then stop the group. So a member that was told counts as checked.
- **Counting each refusal as told.** A frontend retries for 10 s, perhaps for a worker that has died. Now only a request that arrived after the recovery counts.
- **Letting the library confirm the refusal by itself.** One of 300 random runs, half of them with a loss, had a worker that closed just after a restore. The refusal of its leave is only logged. Now the
  library confirms once `poll` or `commit` has given the program the error.
- **Closing the shards once.** On real nodes one of four groups stopped whose worker had gone long before the outage. The survivor had restarted, and did not know that its last entry was
  committed. The shards are now closed twice.

## What is left

A worker that joined after a backup, or after the safe point of its group's own shard, and has gone since, leaves no trace. Only stopping all groups would cover it.

With the note switched off, one of 160 random runs failed, about half of which had a loss. Runs with a loss now disturb their workers more.

## Epochs after a restore

Epochs are stamps, so they fall if a restore and the clocks both go back. The cluster cannot know better: its disks are the same whether or not a grant followed the backup.
The workers do know. An operator's flag would have to be remembered in the emergency, so a worker names its minimum at each join instead, and the library adds the highest epoch
that it has had. The group stores an offset. To raise the shard's stamps instead would let a client move the times of all changes.
