# The work on speed after 0.7.0

The figures are in [figures-of-071](figures-of-071.md) and [speed-on-separate-servers](speed-on-separate-servers.md), and each change's own gain is in the entry of its design. This page has what is open, and what was and was not checked.

## Against the targets

| Target | Result |
| --- | --- |
| No storm at a failover | Met. On separate servers clients send at most 1.1 times as much. The script for one machine passed three runs of the last build (0.7, 1.0 and 0.6 s), and its control. 0.7.0 was not run through it again. |
| A zone's loss within 3 s on 96 and 144 servers | Missed: 1.7 to 3.05 s and 3.6 to 4.7. Its return takes 0.8 to 2.7. 500 servers were not run. |
| p99 of 10 ms on three nodes, and 20 on 48 | Missed: 15.5 and 29, against 17.4 and 32. |
| 0.4 of Kafka's p99 | Not shown. It is 0.52 in the one quiet pair. |
| Twice the floor on 48 servers | Missed. The median is shorter, and **the p99 is longer than 0.7.0's.** |
| A median of 25 ms on 144 | Missed: 51 to 64, against 100. |
| 8 million writes a second, and level beyond | Nearly: 7.1 to 7.9, against 3.7 to 4.7. |
| Sixty Kafka teams within a second | Met once their clients have machines of their own, but not in the first 20 s. No change was needed. |
| 0.7.0's cold start, idle cost and catch-up | Not taken back. The idle cost is level with 0.7.0's. |
| 5 ms from PostgreSQL | Missed. The source's own share is 1.4 ms. |

Bursts, TLS, slow disks, own feeds and seven nodes were not timed. Delayed acknowledgements and the timers' grid were counted, but not timed alone.

## Losses and wrong answers

- **Still open:** [a compacted topic's consumer can miss keys after a loss](bugs/compacted-consumer-misses-keys-after-a-loss.md). A fix was built, broke Streams and Connect, and was taken out.
- Still open: a tombstone that is missed without a group, some searches by time, a new table's first changes, progress in an older feed's Kafka topic, `regclass` after a drop, and a made-up `ROLLED_BACK`.
- **The second sync is not built,** since two other changes were rewriting the journal and the commit rule. A cheaper form is only reasoned: a commit needs a synced mark on one of its two disks, not on both, because one damaged disk beside a doubtful one already stops the shard.
  The leader could make that second sync while its follower's answer is under way.
- Found by seeds, and open without a test: two shards that stay down after rival forced recoveries (charged seed 883001), and an earliest offset that passes replaced records (730332). Seed 883002 was not traced.
- Seen once by a tester, without a control: an idempotent librdkafka producer got success without an offset for ten saved records. That tester also deleted a log with an error in it unread.
- [Copies of large values](bugs/large-rows-were-copied-too-often.md) now leave a margin on the smallest heap, but have no common bound.

## Checks

- 300 fresh seeds passed on nearly the last code, and seeds 1 to 100 on it. Before two fixes, 299 of 300 passed, and 59 of 60 charged ones.
- A new tester kept a record on up to six real nodes, with mixed releases, and read the followers' commit rule. It had no find that repeated. Later changes to proxies, the tick and relays had no tester.
- Another tester made four finds in the Kafka fixes. Three went with the renumbering. The fourth is fixed, and its script is right. The scripts of the other three were not run again.
- **No tester tried this round's later fixes of sources.** The riskiest lets other tables pass a `TRUNCATE`.
- The benchmark's `cut` was read and accepted. It is milder on resources than before, and a pending dial ends at the healing, so old and new timings of it do not compare.
- Three promises that had been qualified are back as 0.7.0 had them. A reader accepted the other two, on compaction's offsets and on kept latest values.

Nobody else has checked these:

- `OverloadTest.aFewSlowHostsOnlySlowItDown` failed, and passes since a client returns to its first choice after 3 s. With another seed the wait then rose from 2.4 to 3.3 s, so that is no robust fix.
- The test of a quarter of slow hosts was split, and its wait is expected to fail. The other half passes with no margin.
- The new `RoundsTest`, and a new case of `RoutingTest`, have bounds that were set from what the code gives.
- The simulated copiers now accept the documented `NOT_FOUND` of a moved shard's loss.
- Three cases of the sources' known issues were moved or narrowed with their fixes.
