# One Kafka consumer that caught up on a wide topic ended its node

Found by a tester. A stock consumer read a backlog of 900 MB in 1,024 partitions, and a node of 512 MB ended with
`OutOfMemoryError`.

**Cause.** Each partition's first filler was neither counted nor limited. Each read 1.5 MiB ahead, and made its merger and
flows hold as much again, though a fetch takes 8 MiB in all.

**Fix.** In `ReadAheads`, a filler that starts behind needs a place before it reads. There is one for each 4 MiB of the
memory budget. Topics take turns, and so do the partitions of a topic. A filler gives its place up once it has caught up, or
if others wait, after 2 s of service or while its stream cannot be read. The queues of live fillers share a quarter of
the budget. Beyond it the longest is closed, and comes back as one that is behind.

**Cost.** A node with a heap of 1 GB reads the history of 64 partitions at a time. A consumer that is behind waits behind
other partitions of the same topic, and a turn that is cut short reads up to 2 MiB again.

**Test.** `WideTopicTest`: a consumer of 100 partitions made the node run 100 mergers, and now at most 32. No test
reaches the limit on live queues.
