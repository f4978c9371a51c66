# What is dropped leaves nothing

## The problem

Create a feed of 4,096 streams, resize it to 2,048, drop it, and repeat. On three local nodes of 0.3.0, node 0's heap after
a full collection grew from 36 MB at cycle 20 to 102 MB at cycle 100, 0.8 MB a cycle. That was fences: registers that
nothing removed, and which a restart loads again. The catalog's file grew by 108 bytes a cycle, in tombstones.

I listed every kind of catalog record and register, and asked what removes it:

| Left by | What | Now |
| --- | --- | --- |
| A dropped feed | Fences | Removed by each shard's leader. |
| A dropped feed | Its groups | Removed. They could never be used again, and blocked their names. |
| A dropped feed | Kafka offsets | Kept; see below. |
| A move | A fence for each stream and move, until the catalog passed 1 MiB and retention had passed | Two for a stream at most. |
| Any removed record | A tombstone | Erased after 5 to 10 s. |
| A removed node | Its whole record | Its id, in one list. |
| A revoked token | Its record, counted against the 512 KiB of all tokens | Not counted, and removed after 5 to 10 minutes. |
| A forced recovery | Its record | Kept: cursors are checked against it. |

Now the heap is between 32 and 44 MB at every 50th of 400 cycles, with no trend after the 100th. The catalog's file is 919
bytes each time, and the data folder stops at 48 MiB. Each figure is from one run on a busy machine.

## Tombstones

A copy of the catalog is brought up to date with the facts above its version, so a removal had to be a fact.

| Option | Against it |
| --- | --- |
| Erase when every node has heard | One dead node stops it, and a disk from a backup has not heard though its node did. |
| State the whole catalog anew, as a forced recovery does | Up to 4 MiB to every node, to shed a few bytes. |
| Infer each kind's removals from another record, as dropped layouts do | A rule for each kind. |
| **Record how far tombstones are erased; an older copy gets everything** | A node that was away gets up to 4 MiB once. Chosen. |

## Fences

Removing a dropped feed's fences looked safe, and is not. A node that has heard of neither a move nor the drop has a merger
that only the fence holds back. Without it the merger ran past the move, and its reader skipped the partitions that its
stream had gained; `FencesTest` shows that. So a shard keeps one register with the runs of feed ids that are gone. It has at most one
run more than there are live feeds.

A copy of the catalog that lacks a feed may only be behind. A sweep therefore lists its suspects first, then refreshes the
copy, and removes those that are still unknown. It runs when a feed is dropped and when a leadership begins. A timer would
have decoded every idle group for ever. The run at the start of a leadership is also the whole migration.

## Kafka offsets

Kafka deletes a topic's offsets with it. Braid keeps them, and reads them as 0 in a new feed of the same name, so that
`auto.offset.reset=latest` skips nothing. I first deleted them 30 s after the drop, unless the name had been taken again. That
brought back a silent skip for whoever made the feed again later, which the docs promise against, and I took it out. A skip is
worse than this leftover, which is in a group that its owner can see and drop. A group that reads many short-lived feeds
can still reach its 1 MiB, and then gets an error.

## Tokens

A revoked token stayed so that a late repeat of its creation could not bring it back. A client repeats for 15 s by
default, so five minutes on the leader's own monotonic clock is ample. A first token stays for good: its hash is in every
node's files.

## A hang found on the way

These changes shifted the simulation's timing, and `CostsTest` then failed: 52 of 60 teams never got a write. It was an old
deadlock. A node has 48 places for flows that catch up, and counted every second flow of a stream against them. On one
node 54 relayed flows waited for their mergers' flows, which were queued for a place. Sixty readers that start in the future
held the places just as well. Now only flows that trail count, and relayed ones cannot take the mergers' places.
`CatchUpPlacesTest` has both cases.
