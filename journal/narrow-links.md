# Links that are too narrow

**Problem.** Two cases looked alike and need opposite answers. When *one* node's link narrows, its work should leave at once: a write waited 7 s
in the audit's `slow`. When a flood fills *all* links, nothing should move: 100 writers of 100 KB values on 24 Mbit/s left shards without
leaders for a minute, since heartbeats queued behind their retries.

## Heartbeats past the data

| Option | Verdict |
| --- | --- |
| A second connection for all of Raft but its entries, always open | Not built. More pings when idle, and two streams that overtake each other: a resignation could pass an append, and leave a follower believing in nobody's leader. |
| Cut large messages up, and put heartbeats between the pieces | Not built. It copies every byte, and the socket's own buffer is still a queue. |
| **Copies on a second connection, only while the first lags** | Taken. The ordinary stream still has everything in order, so a copy may be lost, and is dropped if it is late. An append's copy is an empty one after index 0. A healthy cluster opens no such connection. |

## Leaving a link that jams

[Silence](silence.md) rejected a timeout on the echo, because a client on a thin line would move for ever. That holds only for a timeout that repeats. So a
late echo now causes one doubt, after 3 s without trouble. If the queues follow the work, nothing more moves. Making the [judges of slow nodes](slow-nodes.md) quicker was
weighed. They cannot see a relay or proxy whose links to its two neighbours carry nothing.

Longest wait in ms, simulated, with 1.2 MB/s of writes, three teams and one log for each replica set. Single seeds; another phase of the timers moves a figure by 0.1 s.

| Fault | Before | The doubt alone | With the mends below |
| --- | --- | --- | --- |
| Of 3 nodes, the leader has 4 Mbit/s | 870 | 310 | 270 |
| The relay has | 8,139 | 7,140 | 289 |
| Of 12 nodes, a leader has | 1,160 | 288 | 302 |
| The proxy has | 1,610 | 1,150 | 210 |
| A leader has 0.4 Mbit/s | 2,380 | 430 | 370 to 590 |
| The relay is 250 ms away | 998 | 998 | 167 |

| What was still wrong | Mend | By itself |
| --- | --- | --- |
| Readers went back after 5 s, since an idle narrow link answers well | They stay away for a minute, and from any node that lags | 7,140 to 431, and 998 to 168 |
| Writers stayed with a narrow proxy | A proxy that is in trouble with most leaders sends them away | 1,150 to 200, with more frequent echoes |
| Entries that the lost leader had left in the link trickled in, and each called the election off | Appends from a lost node are dropped | 838 to 302. Probably the audit's 7 s. |

With the kernel's own limit of 4 Mbit/s on a leader ([script](../experiments/fault-waits/narrow-kernel-link.sh), a busy machine), packets are dropped, also the
leader's word that it has given up. 0.5.0 had 1,950 ms, and the above 830 and 1,040. Now a follower seconds another that has lost the leader, and a doubt ends only with
a prompt echo: 640, 700 and 2,390 ms in three runs at once. The last was not traced.

## Wrong turns

- **The flood's test passed by luck.** It passed as soon as the second connection existed. Starting the flood at twelve other moments showed ten failures. Until two nodes
  had greeted each other again, copies did not count as signs of life, so each gave up before the other's answer had left the queue.
- **Seconding without a limit made that worse.** In a flood every leader is late, so each trial deposed one: 19 terms in 10 s. It now counts as the one doubt.
- With both mended, and messages of 256 KiB in place of 2 MiB, the small write was saved in all twelve, after 5 to 19 s, and both shards had leaders for 61 to 100% of the time.
  The slow cases come from the model, which charges a message a full share for each connection that is sending a ping. With
  [a fairer one](../experiments/fault-waits/fairer-uplink.patch) it took 3 to 6 s. The tests keep the harsher model.
- Greeting anew over the second connection, and refusing large batches on any late link, were built. Neither changed those figures, so both went.
- A proxy briefly checked its link after each message. A node that is short of CPU has few turns, and would have passed only a megabyte in each. Without that, the twelve small writes took 3 to 14 s.
- One jammed link made a proxy send all its writers away, and a cut in one direction counted as a jam. A cut leader thus emptied healthy proxies, and cost 650 ms.
- A network that is always slow counted as a jam, once. The limit now adds twice the link's quickest echo.

The audit's `slow` then passed on a busy machine, with a longest wait of 375 ms for the library while a minority ailed. An earlier run kept the 3 s too, but failed on a
librdkafka reader's 1.3 s before the first fault.

A flood on narrow links still begins with one needless election for each shard, and a small write beside it waits for seconds.
