# Full disks and failed syncs

## Noticing

A node called its disk full only when the journal had no room. The journal's files are written in advance and reused, so
it is the last to notice. On three nodes with a 160 MiB tmpfs each:

| Step | Before | Now |
| --- | --- | --- |
| One disk is filled | `/ready` 200, and it still leads 4 shards | 503 and no leadership, a second later |
| All are filled; a write over HTTP | Saved at first; 45 s and a restart later, `TIMED_OUT` after 10 s, with `/ready` 200 | `DISK_FULL` in 7 to 29 ms |
| They fill with Braid's own writes | `TIMED_OUT`, with `/ready` 200 | `DISK_FULL`; writes resume when retention trims |

Adding history's failed writes to the journal's was the obvious fix, and is not enough: a quiet node writes nothing, and
would stay ready. Polling the free space alone misses quotas. So it is both. A large reserve, say a gigabyte, was not
taken, because it would refuse small disks that work.

A leader with room and two full followers stalled too, and a leader kept handing back to the full node that the catalog
prefers, pausing writes for up to 300 ms each time. One flag in the heartbeat cures both. A full leader whose shard can do
without it answers `NOT_LEADER`, so that `DISK_FULL` always means that waiting a moment will not help, and HTTP can pass it on.

## The trim that could not be saved

We guessed that refusing writes early would leave the journal's spare files for the entries that trim. A test that
shortened the retention on three full disks showed otherwise. The first freed bytes made the disk look fine, a writer's
whole backlog arrived within one poll, the journal ran out, and the trim waited behind it for ever.

| Step | Runs that freed the old files, with 4 KiB windows and 0 to 200 KB free |
| --- | --- |
| Spare files for all that a release must copy, instead of two | 0 of 3 |
| Writes also count against the free space between polls | 9 of 14 |
| A stuck replica also deletes on its leader's word, before the entry is saved | 14 of 14 |

The last step removes the circle instead of making it less likely. It is safe because the leader has already heard a
majority call the files old. Deleting by a replica's own clock would have been simpler, but lets one wrong clock expire cursors.

With default sizes, 700 MB went through three disks of 160 MiB with `retention = 8s`, the writer waiting whenever they
were full. In the test's tiny world the writer's backlog never drains: the journal takes nearly the whole disk there, and trimming history
frees too little. A disk must have room for the journal and some windows.

## After a failed fsync

Linux marks the pages of a failed write-back clean. They stay readable, and a later fsync succeeds without them. The
simulated disk used to keep them dirty, which is why no run had failed. Once it followed Linux, these did:

| What | Before | Now |
| --- | --- | --- |
| The journal's last segment | Synced at start-up, and lost at the next power cut | Written again, at most one segment |
| Parts that a copy finds in place | Synced, and lost | Written again |
| An ended file that a copy finds | Not even synced, so a plain kill was enough | Its ending is written again; its windows were durable before that |
| Windows after the checkpoint | Sound: the replay writes them again | |
| The catalog's file | Sound: written whole, and renamed only after its sync | |

Reading around the cache (`O_DIRECT`) would show the disk's truth, but not every file system has it, and it would throw
away records that writing again saves. Refusing to start after a failed sync needs a mark on the disk that has just failed.

Left open: if the sync of a *repair* fails, the cache hides the old damage from the restarted node until the pages are
evicted. The scrub then finds it again.
