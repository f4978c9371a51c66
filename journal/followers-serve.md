# Followers commit and serve

## The problem

On three nodes a change went from the leader to a follower's disk, back to the leader as an ack, through the leader's merger, and to that same follower again as a page.
The follower had held the bytes since the first hop. With one log at Tidewell's load, the leader's loop was 66 to 77% busy, and every stage that passed it queued.

## Committing at a follower

The leader tells a follower that has readers of each of its own syncs. The follower then knows of two disks, which is all that the leader would learn from its ack.

The prototype sent the leader's synced index in place of the commit index. The model shows what that lacks. In it, a notice can arrive after its sender has restarted on an empty disk.

| Rule | Search (start, nodes, terms, entries, restarts, stuck disks) | Without the rule |
| --- | --- | --- |
| The entry is of the present term | `ALL_IN 3 3 3 0 0` | A leader lacks a committed entry. |
| The two are a majority of the entry's voters | `ONE_OUT 3 2 2 1 0` | The same: an absent voter commits. |
| The follower is trusted | `ALL_IN 3 3 3 1 0`, `FOUR_VOTERS 4 2 2 1 0` | Nothing broke in 11.5 and 5.3 million states. |

I had expected the last to fail too. It stays, so that a follower counts nothing that its leader would not, and an untrusted one has no readers to gain by it.
With all three, nothing broke in those last two searches, in `ONE_OUT 3 3 3 1 0` (8.8 million states) or in `ALL_IN 3 3 2 1 1` (5.3 million).

A follower that went only by its own disk would wait for the slower of two disks, where the leader waits for the second of three. So the leader still sends a commit notice to a follower
whose ack it did not need. That is one more message in most rounds.

## Who merges

| Option | Outcome |
| --- | --- |
| Every relay with a replica merges all its readers' streams | Sixty teams that had fallen behind made the nodes merge 12.8 times the history, against a test's limit of 10: each relay read it for itself. |
| **It does so only within 1.5 s of the present** | Chosen. A relay that has caught up subscribes again, to itself. The clock only picks the replica. |
| The same with three leaders | Dropped. Two pairs on a very busy machine (75,000 a second, 20 teams, a tick of 5 ms) had medians of 35 and 23 ms with it, and 21 and 20 without, on 2.7 and 3.1 cores against 3.2 and 3.3. To try it, take `leadsAllShards` out of `NodeContext`. |
| The same in large clusters | Not built. A relay there holds one replica set of many, so few pages would be spared the hop. Every spare follower would sync in every round, which is half as many syncs again. |

A lone leader gets no readers. The price is that two nodes send the pages, not three, and that there is no spare follower while both have readers.

It was not timed alone. With one log at Tidewell's load, single runs on a quiet machine had a p50 and p99 of 8.1 and 15.0 ms before it, at a tick of 3 ms. After it they had 6.1 and 13.4, and 5.5 and 11.5,
at 2 ms and with changes to writers and pages in between.

Two things came to light on the way.

- The leader cut its blocks at the bounds of its own mergers' shares, and now has none. Followers tell it theirs when they change (`PieceCuts`).
- Replication's messages were queued before entries were applied, but written to the socket after. So a notice or an ack waited for the apply and the merge. Applying is now a task of its own.
