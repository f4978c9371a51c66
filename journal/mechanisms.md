# Mechanisms in detail

The manual had grown to 69,000 words, and a new user found much of it cryptic. It now leaves out the thresholds and rare cases below. They are kept here for whoever works on the code, as they stood at 9a7c0656. Where they differ from the manual or the code, those are right.

From `architecture.md`:

## Routing

One rule, in `Router`, says who sends to whom. It follows from the catalog and the measured load, and has no settings. Nodes that
disagree about it only send more messages.

| Question | Answer |
| --- | --- |
| Direct, or through a proxy? | A writer sends to the leaders if there is only one, or it has 32 KiB a tick for each. Any other sends all its batches to one proxy. |
| How many stops? | A proxy sends to at most 32 nodes. So the shards form a tree of **branches** (`ProxyTree`): one level of proxies for up to 32 leaders, which is 96 nodes, and two for up to 1,024. |
| How many proxies? | At each level, as many as can do the work with an eighth of their cores, and at least one for each 16 nodes (`ProxyCount`). Followers take the role, third replicas first. |
| Which relay? | A reader takes all its streams of a lowest branch from one follower. Readers of the same streams share it until it is full (`RelayBalancer`). While a merging node has few readers, it invites them to read there (`Shortcuts`). |
| Who merges? | The leader of the stream's home shard. If one node leads all shards, each follower that relays for over 40 subscriptions merges their live streams itself, and tells the leader where to cut its blocks (`Upstream`, `PieceCuts`). |
| Which zone? | A client that names its zone reads there, and writes through a proxy there if one is in use. Fallbacks take the zones in turn. |
| A slow node? | It comes last in every choice. Busy writers get their routes anew each second, and its readers are told to move. |

Scaling has the messages and links that result.

## Few messages

A message costs far more than its bytes, so the design counts messages.

- **Replica sets.** A node replicates with two others, in different zones. From 12 nodes up one node leads the whole replica set, and a
  stream of the default layout finds all its shards on the node that merges it.
- **Ticks.** Busy writers send on a common tick, and a change after a quiet spell goes at once. Four times a second each busy node works out the tick at which
  its loop would be 60% busy and its machine 50% (75% if it has that to itself), or more where rounds are only a part of its work. The longest counts (`BatchInterval`). It is from 2 to 20 ms,
  at least a quarter of the time that a commit takes, and at least 40 µs for each replica on one machine, up to 40 ms. For a node's first 3 s of work it is at least 14 ms. `tuning.tick` fixes it.
- **Rounds.** A proxy or leader sends once it has heard about as many senders as in its last rounds, or after a quarter to half of a tick. Stragglers get further
  messages, in the long run one in 2.5 ms, but from a quarter to three quarters of a tick apart (`Gather`). With several levels of proxies, the lowest sends once a tick, at the same point on every node.
- **One stamp a tick.** Leaders stamp an entry with the end of the tick, so a merger seldom has to ask a shard to close.
  Nodes and writers nudge their ticks, by under half a second, to follow one node's clock (`TickClock`). Its readings carry the load up the tree, and the tick and the number of proxies down.
  A leader believes a clock that is over a second ahead only once its neighbours' clocks bear it out (`ClockJudge`, which gives the whole node its time). After a start, changes wait for the first comparison.
  If all clocks go back, stamps lead them from then on (`ClockSurvey`), and each shard logs that itself (`Dates`, `ShardDates`).

From `architecture.md`:

## Fan-out and slow readers

A **flow** is a source of pages, a ring of recent ones, and the subscribers inside that ring. It moves at the pace of its
fastest subscriber. One that falls off the ring gets a flow of its own, fed from history, and rejoins the flow ahead when
it catches up. When many are behind they form a **shared read**: the hindmost goes first and takes up the others as it reaches
them, and the flow waits for its slower members as long as each still gets more than it would alone. History is paced, and
readers within 1.5 s of the end of a shard pass that queue. For a stalled subscriber a node holds only a position.

| Bound, for each node | Size |
| --- | --- |
| Rings | A tenth of the heap, up to 96 MiB, for all live flows, and 1 MiB for each that trails; pages that all have had go within half a second |
| Pages that a flow has fetched ahead | 512 KiB and one page |
| Changes that a merger has fetched ahead | 1 MiB, or 64 KiB for each shard if that is more, and at most as much again in entries that overdraw it |
| The same, for all mergers | A sixth of the heap; then each gets 64 KiB, and then 2 KiB. Beyond a fifth the newest end, and their readers resume. |
| Pages and changes, for all flows whose readers can take nothing just now | An eighth of the heap; beyond it, the longest waiting are closed |
| Larger entries, which a shard holds back until a merger has room for them | A sixteenth of the heap for all mergers, which take turns |
| Mergers of a whole feed, kept for 2 s with their pages in case the reader comes back | 8 |
| Flows that trail another of the same stream | 48, and up to 48 more for mergers if relayed flows hold those, taking turns of 1 s |
| Flows and mergers that open | About 8,000 a second, fewer for feeds of many tables; the others wait, mergers first |
| History read for all readers together | At first 20 MiB a second for each core, and at most 400. Then from an eighth to eight times that, as the live readers' wait allows, and always above the rate of writes. |
| Writes that are let in, and those that wait their turn | 1 to 64 MiB by how quickly they are saved, and an eighth of the heap up to 64 MiB |
| Writes of one shard that are not yet applied | A 128th of the heap, and at least 4 MiB; beyond it writers are told to wait |

`HeapShare` lists all shares of the heap. As it fills from 60% to 90%, most shrink, until together they fit.
Security has the limits on connections and requests.

From `failures.md`:

## Silence

The side that dialled watches a connection, and `AnswerTimeout` derives its waits from the delays that it has seen.

| Step | When |
| --- | --- |
| It asks for an echo | Every 0.1 s while it sends, and when a flow of messages stops. On an idle connection the other side pings every 0.3 s. |
| It **doubts** the connection | After twice the worst recent round trip or stall of its own, between 0.15 and 0.9 s. A worst case halves in 3 s. |
| It closes the connection | After 0.9 s |

Only time counts in which no byte arrived, here or at the other end, so a cut in one direction raises a doubt and a full link does not.
On a doubt, writers, readers, mergers and elections go elsewhere. The connection stays open, and is used again once the echo comes;
`braid_wrong_doubts_total` counts that. A client whose next node is slow to greet dials four more, in case a zone has gone.

A leader keeps its place while it and its followers hear each other. A node that is cut from it makes a **detour** through one of them (`Leaders`).
A node that is cut from a shard that others reach sends its clients away (`IsolationCheck`).

## Jams

A link has **jammed** when both ends run, but an echo is stuck in its queue for 0.2 s, or the link is full and two echoes in a row are 75 ms late (`Jams`).

| Whose link | What happens |
| --- | --- |
| A client's | It goes to another node, and stays away for a minute. |
| A node's | It closes its links with the other node for 0.3 s. If it leads, and that happens with both followers, they elect another. |
| A node's links to two others at once | It sends its writers to other proxies, and marks itself as slow unless a neighbour already is. |

Only a link that steadily carries over about 80 KB a second counts, and only if its echoes became late after 3 s without a doubt, a jam or a stall. Later queues are a fault's backlog or the load's own, and move nothing.

## Writers

A writer does not wait for a doubt. If its proxy has answered for no shard in the time of its slowest recent answer, it asks the next proxy.
If that one answers promptly, the writer sends its unanswered batches there too, and stays for 3 s. Each is saved once (`LateProxies`).

A writer keeps all its shards on [one way](one-route.md), which has a window of its own. Slow answers shrink a session's window, but not below what it usually sends in a round trip of up to 2 s (`SendWindow`). So a steady writer
keeps its pace while nodes are distant or short of CPU. A proxy holds a burst, such as a failover's backlog, for up to 0.2 s while its link is full.

## Late writes

A write can wait in a paused process or a cut link while its client writes on elsewhere. So each copy of a write carries a
**deadline**, 0.5 s after it is sent, and the shard's leader refuses it after that, or in another term. The deadline is by the
leader's own stopwatch, which its answers tell the sender. No clock's setting has a say. A sender that is still wanted sends a new copy.

| How the client's wait ends | The write is saved before the client's next one, or never |
| --- | --- |
| An HTTP write is refused, or a Kafka producer is refused or hung up on | Always. The node stops sending, and tells the client once the last copy has lapsed. |
| The client retries with the same number, as the library, an HTTP writer and an idempotent producer do | Always |
| A library writer dies or is closed, or the client's node is killed | If the next is sent over 0.5 s later |
| An HTTP or Kafka client gives up or dies, and its connection closes | If the next is sent over 1 s after the node could see that |
| It gives up on a paused node, and no close gets there | If the next is sent when the pause has lasted 2.5 s |

A node that has stalled for 0.35 s looks at its sockets before it sends anything. After a pause of 2 s it sends all its HTTP and Kafka clients away
for 0.5 s, but for producers with `acks=0`.

The last three rows are bounds, since nothing tells such a write from that of a second, concurrent client. They do not cover bytes that the network
holds back on their way from a client to its node, nor a producer with `acks=0`, which waits for nothing. A sender whose copies come late doubles the 0.5 s, or the time that it has seen a large one travel,
up to 32 s, until one is answered quickly. Stopwatches must run at the same rate, to within 0.1%. An idempotent producer's batch for a hashed table has 0.5 s more. After that, newer writes
of its keys wait for it.

## Slow nodes

The three nodes of a replica set compare their echoes and syncs of the last 2.5 s (`SlowCheck`). A node is **slow** when its own have repeatedly
taken over 40 ms, and over four times as long as those of the two others. The catalog then marks it, and it is the last choice as
a leader, merger, proxy or relay. It stays a replica.

| Case | Result |
| --- | --- |
| All are equally slow or keep stalling, or only the link between two is slow | Nobody is marked. |
| Its own CPU time in a quarter of a second is as long as the delay | It is not marked. |
| A node started under 10 s ago, or its work takes over 60% of its loop or its cores | It is not marked. |
| A marked leader cannot get its handover through | After 1 s its followers elect another. |
| A marked node keeps up again | The mark goes after 15 s. Each relapse doubles that, up to 16 minutes. The cluster counts as healthy after the first 15 s. |

From `nodes.md`:

## Placement

Nodes form **replica sets** of three, from different zones. A replica set holds a run of shards, so a node has two peers whatever the
size of the cluster. The last replica set takes the one or two nodes left over. From 12 nodes up the founders are in different
replica sets, so that the loss of the catalog's majority stops no shard.

Leaders are balanced over replica sets and zones. From 12 nodes up, one node of a replica set leads all its shards, and the zones take turns. In a smaller cluster every node leads its share.
Leadership goes back to the preferred node about half a second after that node has caught up.

When nodes come and go, the catalog's leader moves replicas in this order:

1. Off lost and draining nodes, and up to three copies. This includes the catalog's own.
2. Out of a zone that has two of a shard's replicas, if another zone has a node.
3. From the fullest nodes to the emptiest, until they differ by one or the zones forbid it.

Zones come before even load: the only node of its zone, out of three zones, holds every shard. Nodes added in threes, one to
a zone, become replica sets of their own. A single new node, or the stand-ins for a lost one, split replica sets and give some nodes more
peers. A spare node that holds nothing takes over a lost one's place whole.

A node receives two replicas at a time, and the cluster about one for each six nodes, or four. A new replica catches up
before the old one goes, and no cursor is affected. The number of shards never changes.

From `nodes.md`:

## Stopping a node

A node is **safe to stop** if each of its shards keeps a majority of trusted replicas without it. One with damaged or missing history, or a full or hung disk, does not count. Nor do two that cannot reach each other, or one that is far behind:
it lacks over 1 MiB of what was committed 2 s ago, or needs a checkpoint to get that. A node that does not answer may only have stalled, so it is judged in the same way. A restarted replica is not
trusted until it has caught up. With one node of a replica set dead, stopping a second stops their shards
until it is back; if it crashes within 10 s of the death, until the first is back too. `node safe-to-stop` exits with 0 only if it is safe and the catalog answers. It reserves nothing, so ask for one node at a time.

On SIGTERM a node first hands its leaderships to its peers, which takes at most 3 s. If a neighbour is silent or has just returned, it stays for up to 7 s, until its shards
have that one back or have recorded it as absent. At its next start it warms up for a few seconds, before it takes its work back. Any other way of stopping loses as little, and costs an election.

## Dead nodes

A node watches only its peers. When one has been unreachable for `replace.after`, it tells the catalog's leader, which looks
for itself and marks the node **lost**. Its replicas are then rebuilt from the surviving ones. `node drain` does the same at
once. A lost node that returns drops what has moved and gets its share again; `node remove` retires its id for good.

A drain is refused if fewer than three nodes would be left, and a removal if fewer would be up. A copy goes elsewhere if its target's disk hangs or is out of the leader's reach for 5 s. Replacement needs a majority of the catalog and of the shard.

## The catalog

The catalog records nodes, shards, tables, feeds and the retention in a Raft group of its own. Every node keeps a copy on disk, so nodes
start, write, read and fail over without it. What waits for it: a shard that starts without one of its voters, new tables, feeds and nodes, moves, trims and replacement, and after a minute
all clients of a secured cluster.

Changes spread as deltas along a tree in which a node has eight children, and two stand-ins for its parent. A copy may be
old, so a node asks the leader before it changes a shard's members. It drops a replica only once the shard's own leader, too, shows that it is held elsewhere.

An operator's request carries a **ticket** from the catalog's leader, and tickets rise. The catalog keeps the last ticket for each of the 256 feeds,
nodes, tokens and settings that were last changed, for 5 to 10 minutes, and one ticket for all the others. A request with an earlier ticket gets `CONFLICT`, so a copy that has waited in a paused node undoes
nothing. A request that has timed out may still take effect, but not after a later one about the same thing.
The catalog's leader refuses one whose ticket it has known for a minute, so only a request that is already in its log can be much later.

What is dropped leaves nothing behind, and a cluster sheds what earlier releases left:

| Dropped | What goes, and when |
| --- | --- |
| A table | The same as of a feed, and its changes. Its groups stay, and so do its id and where each of its partitions ended. |
| A feed | Its records, fences and groups at once. One number stays, under one of 16,384 hashes of names, so that its Kafka offsets never come again. A Kafka group is not the feed's, and keeps its offsets until it is dropped itself. |
| A node | All but its id and its certificates' hashes. |
| A token | Its record after 5 to 10 minutes. The name can then be used again. A first token stays listed as revoked. |
| Any record | Its tombstone within 10 s. A node that was away for longer is sent the whole catalog. |

| Simulated, idle | 48 nodes | 250 | 912 |
| --- | --- | --- | --- |
| Size of the catalog, without tables | 3 KB | 19 KB | 74 KB |
| Messages a second to and from the three founders together, for all purposes | 240 | 309 | 240 |
| Links of a node: mean, most | 6.1, 16 | 6.2, 20 | 6.0, 16 |
| A new table, until every node has it | 9 ms | 10 ms | 10 ms |
| Messages at the founders for it | 60 | 60 | 62 |
| Status | 13 ms | 14 ms | 14 ms |
| Status, with one zone of three silent | 2.4 s | 2.5 s | 3.5 s |

These are counts and simulated times from the real node code, with a round trip of 2 ms, not from machines. Each column is one run of
[`experiments/catalog-scale/probe NODES 0`](../experiments/catalog-scale/README.md).

From `neighbours.md`:

## Writes

All writes to a node's shards queue for the same encoder, links and disk. So the node lets in only as many bytes as come out
again within about 80 ms, and at least 16 MiB. While some account writes under a sixteenth of what another does, that falls to
twice the quickest write and a tick, and at least 1 MiB. An account with under
256 KiB under way never waits. The others take turns, byte for byte. A batch of several tables counts as its first change's.

From `security.md`:

## Limits

These hold with or without security, except for those on strangers: connections that have not shown a token yet. One token gets only
its share of the connections, the readers and the memory.

| Limit | Native | HTTP | Kafka |
| --- | --- | --- | --- |
| Connections of clients to the port (`max.connections`) | 10,000, then `OVERLOADED` | 10,000, then 429 | 10,000, then closed |
| A frame or body | 16 MiB, then closed | 16 MiB, then 413 | 8 MiB, or more for a write, then closed |
| Lists in a request | 131,072 elements in all, then `TOO_LARGE` | By request | 8,192 elements each, 32 alike, 131,072 fields, then closed |
| Requests in flight on a connection | 16,384, then `OVERLOADED` | 16, then closed after their answers | 8 MiB, then not read |
| Readers | One for each 32 KiB of heap, and 16,384 a connection, then `OVERLOADED` | One on each connection, and they count as native ones, but wait their turn | |
| A connection whose host has vanished | closed after 20 s | closed after 40 s | closed after 40 s |
| A connection with nothing to do | stays | closed after 2 minutes | closed after 10 minutes |
| Strangers at once | The free places and 256 more, then the oldest is closed | 10,256, likewise | 10,256, likewise |
| What a stranger may send | a frame of 4 KiB | headers of 32 KiB | 4 KiB |
| The TLS handshake | 10 s | 10 s | 10 s |
| How long a stranger may stay | 20 s | 120 s after its last request | 20 s |
| New tokens being checked at once | | 128, then 429 | 128, then closed |

All ports together leave a quarter of the process's open files, up to 4,096, for the disk. The full numbers need a limit (`ulimit -n`) of 65,536.

If the host vanishes while a reply is on its way, an HTTP or Kafka connection lasts until the kernel gives up, about 15
minutes on Linux.

| Also | Limit |
| --- | --- |
| A cluster's tokens | 512 KiB, about 4,000 with a few rights each. A revoked one is forgotten after 5 to 10 minutes, except a first token. |
| Questions to shards that a node has open | 32,768. Requests for offsets, starts and lag then get `OVERLOADED`, and clients retry. |
| Streams whose lag a node measures for requests | One for each 16 KiB of heap, and at most 32,768. Further requests for a group wait up to 3 s, and then get `OVERLOADED`. |
| A group | 1 MiB of members and checkpoints. A Kafka member may name 32 assignors. |
| A prefix feed | Its prefixes times its tables may come to 16,384, and times its streams to 1,048,576. |

### Memory

A quarter of a node's heap, shrinking to an eighth as it fills, is the budget for its connections: unfinished requests, requests that
wait, and unsent replies. A request takes memory as its bytes arrive, whatever length it declares.

| When | Then |
| --- | --- |
| Kafka requests that have not started take a sixteenth of it | Each Kafka connection gets one request at a time, and those over 32 KiB are read in turns. One that does not keep arriving loses its turn within 0.2 s, and is read without one. |
| Unsaved Kafka and HTTP writes take a quarter of it | Writes over 32 KiB wait in their sockets (Kafka) or get 429 (HTTP). From half, all writes do. HTTP retries take turns. |
| Half is taken | Kafka fetches and HTTP pages shrink to 256 KiB. A client that has held over 32 KiB for 30 s without progress is disconnected. |
| All is taken | Connections are closed: first those of a token that holds more than all others, then those with the most bytes times the time that they have waited. Other nodes go last. The node's log says so. |

A reader that is disconnected resumes from its cursor and misses nothing. A write whose request was unfinished is not saved.
The time that a Kafka request waits for the node does not count against it, and a producer that is disconnected for such requests first gets the answers to the writes that had started.

## How it works

The native port and the links between nodes use TLS 1.3. The other two ports also take 1.2. Nodes use BoringSSL on Linux
x86-64, and the JDK's slower TLS elsewhere. BoringSSL is unpacked into the temporary folder. If that is mounted `noexec`,
the node's log says so, and `-Dio.netty.native.workdir=FOLDER` in `BRAID_JAVA_OPTS` names another.

A token is 256 random bits, made by the command that creates it. The catalog keeps its SHA-256 hash. Rights are checked
in one place, `braid.access` in the node, which refuses every message that its table does not list. A group's coordinator
also checks the token against the group's owner and feeds. The HTTP and Kafka
frontends keep a client for each token in use. The Kafka frontend shares its cache between tokens, and gives a connection nothing
from it until the node has let that connection's token read the feed.

From `replication.md`:

## Liveness

Two nodes that share shards send each other a heartbeat after 200 ms with no other message. An idle shard sends nothing.
A node is **reachable** while each of the two hears the other. Silence is counted in the node's own 50 ms ticks, so a
node that was paused blames nobody.

A follower believes in its leader while that node is reachable. Messages between two nodes are numbered. After a gap,
followers ask their leader to show itself, and leaders probe their followers.

Voters stand in the order of the shard's members, a tick apart. A trial round comes first, and a voter with a working
leader ignores it. A learner stands after 1 s, for when only it has the best log, and hands over if it wins. A leader steps down when it cannot reach a majority.

A replica is **in touch** if it leads and reaches a trusted majority, or follows such a leader. A follower is out of touch
while it copies a checkpoint, or has lacked committed entries for 0.5 s. A replica that is out of touch refuses readers.

## Messages and syncs

One turn of a node's loop sends each peer one message for all shards, and starts at most one sync. The leader sends an
entry while it syncs it.

Under load, leaders propose on the same tick. A sync therefore waits up to 1 ms for the nodes whose entries came
together last time. A lone write does not wait.

A commit needs only one of two followers. So a busy leader sends its last voter, the **spare**, its entries in bulk: every
90 ms or 256 KiB. An entry of 32 KiB goes at once, and so do all if a commit takes over 4 ms. An acknowledged write is on two disks, and on the third about
0.1 s later. A follower that leads busy shards of its own, or has readers waiting, gets each entry at once.

A follower learns of a commit with the next entry, or within 100 ms. A busy one applies its entries in bulk, every 200 ms
or 64 KiB. One that has readers waiting asks to hear of each commit at once, and applies it at once.

## Memory and catching up

A **checkpoint** is a shard's state after one entry. It is taken after a sealed window, once the log is long enough,
and the log after it is in memory. With the default window of 1 MiB:

| Bound, for each shard | Size |
| --- | --- |
| Entries in one append | 1 MiB, or a single larger entry |
| Sent to a follower and not yet synced there | 4 MiB |
| Held by a follower whose disk is stuck | 8 MiB |
| Log kept before the checkpoint | 1 MiB |
| Log that a leader keeps for a follower that is away | 8 MiB |
| Log that a leader keeps for a follower that is catching up | 32 MiB, and none if its disk is full |
| One entry | 16 MiB less 64 KiB |

On one node, all log before checkpoints takes at most a quarter of the heap. If more than an eighth waits
for checkpoints that do not get done, as on a disk that can make no file, the node's followers take no more until they do.

A follower that is further behind gets the checkpoint, copies the history that it refers to, and goes on from the log.

To free journal segments, a node writes again what each replica still needs from them, about 4 MiB with each sync. A repeated record changes
nothing on replay, so a crash may interrupt this anywhere. A damaged journal replays up to the damage and makes its replicas
blank, unless it has a shard's only copy.

## Changing members and leaders

A leader moves toward the wanted voters one committed step at a time:

1. New nodes join as learners, which get the log and do not vote.
2. A learner that is trusted and has caught up is recorded as such in the catalog, and then becomes a voter. So it knows that it is one, even on an empty disk.
   While three voters are present, the learners wait for each other.
3. The unwanted voters leave, dead ones first. A leader that must leave hands over, and its successor finishes the change.

A move passes through four voters, not two. A dead voter keeps its place, as an absent one, until its successor is a voter.

In a handover, proposals go on until the successor has shown that it keeps up. They then stop until the last entries
are committed and the successor is elected. If it does not keep up, nothing stops.

## Forced recovery

`Replicas.forceRecover` makes one surviving replica the only voter. It commits its whole log and then grows back to the
given voters. Whatever that log lacks is lost, so choose the survivor with the highest last term and index.

One change of the catalog records all of a command's recoveries, each with a **takeover** for its survivor. The survivor acts on that
record, so it goes on after a power cut, once the catalog has a leader. Until it has saved the new era and the catalog has dropped the record, the shard does not grow, the
old voters set their replicas aside but keep them, and the operator is not answered. A survivor whose log has meanwhile gone on in the old era calls the takeover off. The command also brings the record to every node that is up, so that readers of lost changes are stopped
whichever shards they now read.

The safe point is the survivor's last known commit, or the last entry that a majority or a trusted follower has from its present term. A deposed leader's log may end in
entries that were never committed. The journal keeps the commit index with the entries, so a survivor that has restarted knows it too.
If an earlier recovery had left that log out, the safe point is no later than that of any earlier recovery or restore of the shard.
After a stop of their majority, a pause or 2 s without a leader, nodes first ask the others for news of a recovery, which takes about 1 s if one is silent.
A writer's batch names the recoveries that its writer knows of, so a late copy of a lost batch is refused.

The shard enters a new **era**, which is the high bits of its term: the second of the recovery by the survivor's clock, or one more than the last era
that it knows of. Messages from earlier eras have no effect on it. The survivor tells the old members where its log ended. One whose log ends in the same term,
and no later, keeps it and counts as blank.

No message deletes a log. The catalog lists each shard's eras, and a node goes by that list:

| A replica of an era that has ended | What happens |
| --- | --- |
| At once | It is **set aside**: it keeps its data, and neither serves nor votes. A recovery can still use it, unless tables have been made since a recovery of the catalog. |
| Once the present era has a leader in touch, or its log is on most of the other voters | The two logs are compared by their terms' ids. |
| If the present log has all its changes, or a later leader had committed others in their place | It is deleted, and copied again if its node is still a member. First its files mend any damage in the present history. If only one node has that, the node reads all of it. |
| Otherwise | The same, but only once the changes after the fork are in a synced lost file. The catalog's replica goes last, since it names lost tables. No comparison is ever stored. |

From `storage.md`:

## Readiness

A read asks one shard for the changes of some partitions after a position. It visits only the partitions that have
some. Three structures name them, and each is a function of the shard's log alone.

| Reach | Structure | Says |
| --- | --- | --- |
| Memory | The readiness set: a tree of partitions, each branch in the order of last change | Which partitions of a range changed after any position, and how many changes it has had |
| A window, about 1 MiB of log | Its directory | Which partitions it holds, their last position, and their block |
| A file, up to 64 windows | Its summary | For each partition, a mask of the windows that hold it |

Memory holds the open window, those on their way to the disk, and the last that got there. A read is answered from
memory whenever all that it lacks is there, however old its position. So a live reader never waits for the disk, and a
reader of idle partitions costs no I/O. A node's heap therefore grows by a few windows for each busy replica.

A remembered writer takes about 300 bytes a shard. Beyond a quarter of the heap, or a 32nd of a full one, new writers displace those idle for 30 s, or wait.

A window's index takes 64 bytes for each run, more than a tiny change. So each replica has a *room*:
its even share of a sixteenth of the heap. A window also ends once its index fills the room, and the writers' receipts are cut down to it. The leader's room
counts, and is in each entry. While the indexes of a node's windows that wait for the disk exceed an eighth of the heap, a replica with more than its room
of them applies nothing until its last window is saved, or for 5 s. While the disk is hung, if only for history files, it goes on waiting, and its readers move to other replicas.

Other reads go to threads of their own, one for each core and at most 16, which take readers in turn. For a reader that goes on, the next windows are loaded side by side,
in up to a thirty-second of the heap. A read loads all that its partitions have in a window, and keeps the surplus for the next read. A node has 32 MiB for that. With more readers than fit, each keeps less.
A read expands only the pieces that it keeps a part of, and stops after 8 MiB of them. No file stays open between reads.
Files' headers and summaries are decoded once for all readers, and take up to a sixteenth of the heap.

The metrics count the partitions that are examined and those that are visited. An *empty read*
is one that readiness should have ruled out: a look that neither a find nor the edge of a reader's range explains, a window without
the reader's partitions, or a block without news. There are none.

A node paces what its readers get from history by how long commits take to be applied there. The rate starts at 20 MiB a second for each
core, and at most 400. It rises to eight times that while the wait stays within half a tick of what it was before, and falls while it does not,
to the rate of the node's writes plus an eighth of where it started. A wait that stays long even then has another cause, and becomes the new measure.

## The journal as history

Each table's part of a window is stored in one of two forms.

| The table's log entries | Stored as | Written | A reader of one busy partition expands |
| --- | --- | --- | --- |
| Under 40 KiB, which the leader leaves raw | Blocks by partition, compressed when the window is sealed | Twice: raw to the journal, then to history | Its own changes, and up to 16 KiB a window |
| Larger | The leader's compressed pieces, which readers get unchanged | Once, if the journal is keeping its segments | One piece, about 16 KiB, of each entry |

The journal **keeps** its segments while compressed pieces come at 48 MiB a second or more, and are three quarters of
what it writes. Below that, a second write costs less than syncing a file that grows. A window then stores only its indexes and the pieces' addresses. Each piece still has its place in the
history file, but nothing is written there, so `ls` shows more than `du`. The file system must support sparse files, as ext4, XFS, btrfs, ZFS
and APFS do.

A kept segment has 32 MiB of all the node's shards. The oldest is deleted once no window points into it, which under
retention by time needs no copying. Otherwise the node copies what is still needed of it into the holes, and then deletes it:

| When | Why it happens |
| --- | --- |
| Over a third of the kept bytes are of no use | `retention.size` trims busy shards further than quiet ones, or shards have moved away |
| It has held changes of a deleted history file for a quarter of the time that history reaches back | So that they leave the disk |

No change is written more than twice, and a copy for
another replica or a repair is written once, into the history file.

## Checkpoints

A checkpoint replaces a shard's log up to a sealed window. It holds the shard's registers, such as groups, and up to
about 10 bytes for each partition ever written, which limits a shard to 500,000 partitions.

One is saved after a window only if the log since the last one is eight times its size, or if retention asks for it. So
checkpoints add about an eighth to the journal's bytes at most, however much is idle. In return, a replica keeps up to
eight times its checkpoint's size of log in memory and replays it after a restart, and a busy node's journal takes up to
24 times the size of its checkpoints. If that log would exceed the replica's share of an eighth of the heap, checkpoints come sooner, but only
after as much log as their own size.

## Retention

The cluster's settings and each table's own say how much is kept. Trimming is a log entry. It drops whole files,
or trims single tables up to the end of a file. Each replica then writes those files again without them, in its own time.
Once a second, each replica that has something to drop tells its leader.
A shard with nothing to drop sends nothing. Before each trim the leader has the catalog's leader confirm the settings, so
nothing is trimmed while that is out of reach.

**By time** (`retention`, 24 hours by default). All shards close the last stamp of a file, so that none saves an older-looking change later; a silent one is awaited for a
sixteenth of `retention`. Each replica notes when that was, and calls the file old once its node has
run for `retention` since. The replicas say so for each retention that some table has, and the leader trims what a majority call old. Stamps and wall clocks play no part, so wrong clocks neither
delete fresh changes nor keep old ones. Time for which a node is down does not count, and a restart loses up to a 200th of `retention` more.

A file is ended at the latest about an eighth of `retention` after its first change, and is trimmed a hundredth of
`retention` after it is old. So a change lives between 1.01 and 1.135 times `retention`, and a few seconds. A copied file is as
old as the other replicas that answer agree.

**By size** (`retention.size`, the same limit for each node; off by default). While a node is over its size, its largest table
loses its part of the oldest file, in the shard that holds most of it there. A node can be over by two seconds of writes. Waste in kept
segments counts. The journal in use, up to 200 MB, does not.

**Earliest.** Shards are trimmed to different stamps, so `earliest` is no single position. The reader starts before everything, and each
shard leaves out only what it had given up when the reader began. Its cursors carry that moment, so a later trim is an error as for any other.
The reader learns whether it lacks changes: each shard looks up the last removed change of the reader's partitions in the index of its oldest file.
Kafka's consumers are refused if size has removed changes within retention.
To know when such changes would have expired anyway, a leader logs the ages of its stamps a hundred times in a retention, until one retention after the last write.

**A head start.** What a shard has given up includes the files that are old and wait to be trimmed. So whoever starts at `earliest` has a hundredth
of `retention`, 14 minutes by default, before a trim by time can overtake it. Either kind of trim also waits up to 5 s for such a
reader, also under the next leader. So that a node stays within its size meanwhile, the start first trims what steady writes would push out in those 5 s.
After a sudden rise in writes, or a restart, a node can be over by 5 s more. Old files are passed over only if the catalog confirms the settings within half a second, and
no longer once the retention is raised.

**Erasure.** When a change's life ends, its key and value are in no file of a running node, other than its lost files. The journal loses them
first: a shard that was written saves a checkpoint within a quarter of `retention`, and within half of `retention` after that
each node writes zeros over its old and spare journal files. An idle cluster then writes only its `clock`, and nothing once its history is gone.

| Case | When it is gone |
| --- | --- |
| A node was down, or a shard had no majority | Within three quarters of `retention` after it has caught up; a minute after a start, if it caught up in 30 s |
| `retention` is lowered, size trims a change early, or its shard moves away | From history with the trim or the move, from the journal within about 5 s, and from a Kafka intake's in two minutes |
| The change is in a kept segment, and size trims it early or its shard moves away | Within a quarter of the time that history reaches back, after the journal has released the segment. If the node restarts meanwhile, at the latest when retention would have removed it |
| A node was removed without a drain, or its journal was lost while a shard moved away | When you delete its files |

History files are deleted, not overwritten, so a disk may keep old blocks. Encrypt it.

**Expiry.** The header of a table's first retained file has the last trimmed position of each of its partitions. A read fails with
`CURSOR_EXPIRED` only if one of its partitions has such a position after the cursor. That also holds when every file is
gone. That change may be of another prefix, or from after its partition left the stream. So before a trim of a prefix feed's partitions, or one that
passes a move, the leader reads what will go, and notes each stream's last change in a register. A cursor that is past it resumes.
A trim waits for this for a hundredth of `retention`, or under a size limit for a second. Full disks save the note once the trim has made room. A recovery voids notes. Without one, the partitions decide.

## Latest values

A table with `--keep latest` has a few immutable files in each shard. The leader sorts new changes into a file when a history file ends or a snapshot begins, and merges files as they grow, without what was replaced or deleted.
A file counts once a majority have copied it, and no trim passes a change before that. After a move, the new shard copies its partitions' values from the ended ones, which keep theirs for earlier snapshots until retention has passed. `ValueFileWriter` describes the format.

A snapshot reserves its stamp in each shard, and merges keep every value that it needs until a later change of the table is trimmed. To find the rows, the leader holds one key for each 4 KiB of heap.
A larger partition takes several passes, so give a large table many partitions.

A damaged file is copied from the other replicas. If none has it, as can follow a forced recovery, the shard compacts its log again. If that is trimmed, snapshots are refused.

## Faults

| Fault | What happens |
| --- | --- |
| A history file or a kept segment is damaged, missing or misplaced | Reads of it are refused with a retry hint. Within a second the replica starts to copy the unsound windows from the others, so replicas that are damaged in different windows mend each other. Writes go on, unless the open file is the damaged one and 16 windows wait for it. |
| Nobody reads the damage | Start-up checks the chain of files, the open file's directories, and that no kept segment is missing. Until that is done and all known damage is mended, the replica is neither healthy nor ready, and does not count for `safe-to-stop`. A scrub reads all history at least once in half its retention, and once a day. On a busy node that takes three times the rate at which history grows. |
| Every replica has lost the same window | Reads that need it are refused until retention trims it. They never skip it. |
| A replica is behind the leader's log | It copies the windows that it lacks, oldest first, at up to 128 MB a second for each node, plus twice the rate at which their source is written. After a crash it goes on where it stopped. |
| The journal or `journal.end` is damaged, and the node has a shard's only copy | The node refuses to start. Restore a backup. Or give up what follows the damage: after the refusal, create the empty file `accept-loss` in its folder, start the node, and announce a restore. The node first copies the journal to `lost.journal.*`, and refuses anew if the damage has grown. If a whole shard would go, it asks for `accept-total-loss`. A torn last write is no damage. Such a node therefore saves `journal.end` before it acknowledges, so each write takes two syncs. |
| A page cannot be read | It counts as damage. A journal file is replaced by a copy with zeros there when the node starts, and a history file when a write to it fails. |
| An fsync fails | The node stops. Linux may keep the lost pages readable, so after a restart the node writes again the last journal segment, the windows after its checkpoint, any file that it was repairing, and whatever a copy finds in place, before it counts them as saved. |

### Full disks

A disk is full when it has less than 512 KiB free, which a node checks four times a second, or when a write to the
journal or to history is waiting for room. `/ready`, status, the doctor and `braid_disk_full` all say so.

| Full disks among a shard's three | What happens |
| --- | --- |
| One | That node passes its leaderships on. Writes go on. |
| Two or three, or one while another replica is down | Writes get `DISK_FULL` at once. Reads go on. |

HTTP and the command line report `DISK_FULL`. The Java client waits for room, unless it is built with `failOnFullDisk()`.

Retention goes on, and so can a change of the settings, in journal files that were written in advance. Trimmed files are
deleted without waiting for a checkpoint. A replica that has no room for the trim's entry deletes them as soon as its
leader has decided on it. Sealed windows wait in memory and stay readable.

A size limit also takes files that have no room for their ending. A full node counts the most that any replica has of each, and asks for one of them at a time.
Across a cut link it learns that through another replica.

To keep those journal files for the catalog, a full follower soon takes no more entries of shards, except for what is under way in a shard that needs it.
When room appears, it takes entries only as fast as the free space allows.

A full replica that the others have left behind hears of their trims, and deletes its expired files, also the open one. A full node deletes the history of a replica
that has moved away before it saves that. A move whose target fills up goes to another node, if there is one.

A kept segment that finds no room takes that of a spare journal file, and the journal goes back to files written in advance.
So does any write to the journal on a file system that copies on write, such as btrfs. A node starts on a full disk of either kind.
Kept segments give their room back only when all their shards have been trimmed past them, since copying needs room too.

From `storage.md`:

### Times

A stamp's milliseconds are the time of saving, until all clocks go back by 10 s or more. Stamps cannot follow, so they then lead the clocks. A *shift* says
from which stamp on, and by how much. Each shard logs its shifts among its changes, and only they date those changes. So every read of a change shows the same time, whatever is down or was recovered.

A leader whose stamps are that far ahead reads the other nodes' clocks, and makes a shift if none that answers has reached them. Writes wait for that, which takes under a second unless most replicas are slow to answer.
A node tells another of its lead before it sends it anything else, so no stamp outruns its lead. The catalog tells the rest, and each leader logs a lead before it uses it. A start by time asks the shards for their dates, and takes the first stamp that has the time in any of them.
Cursors, lag and messages are dated by the shifts that the node has heard of.

| Case | What happens |
| --- | --- |
| A change from while the clocks were wrong | It keeps the time that they showed. |
| A start at a time that the clocks show again | It begins after the shift if every earlier change is dated before the start, or in the future. Otherwise it begins where the clocks first reached that time, and so gives too much, or `CURSOR_EXPIRED` once retention has passed that. Shards remember only their longest gaps. While the clocks are right, a start passes over no change that is rightly dated. |
| A start over 10 s after the node's present, and before the time that the clocks went back from | `CONFLICT`, since they may have been right then. If the own clock of the library or the command line has passed that time, the start is where they first reached its time. |
| The clocks went back by over 20 years | Times stand still. |
| A replica set is cut off, with right clocks, while all others go back | Its changes are rightly dated. The lag and the cursors of those that it saved meanwhile are off by the step. |

From `recovery.md`:

### What a catalog can lose

A recovered catalog restarts from the newest copy on any reachable node, so it loses only what none of them had heard of.

| Lost | What happens |
| --- | --- |
| A table | Its changes are kept for a salvage. The next new table or feed needs a leader in every shard, and its Kafka offsets begin far from the lost one's. |
| A feed | Its groups stay, and refuse a new feed of its name with `CONFLICT`. Check their copies, and drop them. |
| A feed's move or resize | The streams go on in the old layout. A cursor or a group that has passed it gets `CURSOR_UNSAFE`. Seek all of the group's streams to a time before it. |
| A table's drop, or a change of its retention | The table is back as it was, without the changes that were removed meanwhile. Repeat the command. |
| A feed's drop | The feed is back, without its groups. Drop it again. |
| A drain, or a node's removal | The node is a member as before. Repeat the command. |
| Nodes, moves of shards, or the record of an earlier loss | The nodes and shards give these back by themselves. |

From `recovery.md`:

## How a restore is noticed

A data folder has an empty file, and a record of that file's inode number and birth time, which a copy does not share. The file is replaced at each start, and every 10 s while logs grow. Where Java cannot read
birth times, a `chown` of the folder counts as a copy. So does deleting its file `catalog`.

| What a shard starts from | What happens |
| --- | --- |
| One copy, beside sound replicas | It catches up, and nobody is told. |
| Folders that `node restore` has named | The catalog records the restore by itself. |
| Unnamed copies: two or more, one beside an empty disk, or the shard's only or surviving replica | The shard is **held**, and refuses clients with `UNAVAILABLE`. Restore again with `node restore`, or announce the restore. |
| Disks that were rolled back, files that `rsync` has put over ones at most 10 s newer, or a backup of 0.4.0 or earlier | It goes on as after a power cut. Announce the restore at once. |

### Announce a restore afterwards

Start all nodes, and before any restarts again, run `braid cluster recover --restored --force`. It records a restore as of the nodes' last start, and changes nothing if that start has its record. With `--shards 3,4` it covers only
those shards and any that are held. It gives the cluster's history a new name, so a backup that starts later needs `node restore` with that name.

The command is refused without a founder, or while a running node's disk hangs or is full. In a secured cluster with held shards, first accept the tokens.

### Rollbacks that nobody names

No node can tell a rollback of all disks from a power cut, and Limits says what goes wrong until it is announced. Readers with cursors, the Java library, and HTTP writers and workers that use their newest id are told all the same.
Once a reader comes with a cursor from after the snapshot, `braid doctor` reports `ROLLED_BACK`. Writes that idempotent Kafka producers had under way in the snapshot are saved first, unless their nodes start over 30 s later.

If disks may be rolled back without `node restore`, set `data.snapshots = true` on all nodes. Every start then counts as one from a copy. Nodes can still restart one at a time. But when two nodes of a shard
restart together, also for an upgrade, it is held until you announce a restore.

From `kafka.md`:

### Where a group starts

No request tells Braid a consumer's `auto.offset.reset`. So declare a group's start before its first consumer runs:

```sh
braid group declare billing --feed orders --start latest   # Or earliest, a past time or an age.
braid group declare dashboard --start client
```

The first stores an offset in every partition, so `billing` gets exactly the records from that point on, or an error. Declare its further topics likewise, also while it runs:
one without a declaration starts at offset 0. A declaration never moves a group, and fails with `ALREADY_EXISTS` if the group has begun the topic.
The second is for a program that never commits and wants only what is new. As on Kafka, its `auto.offset.reset` decides wherever it has no offset.

A group that nobody has declared may get older records than `latest` asks for, wherever it might otherwise skip newer ones:

| The group has | A partition starts at |
| --- | --- |
| Committed an offset in it | That offset. See also commits in an outage. |
| Offsets in a dropped feed of that name | 0. A member that commits such an offset is made to join again, and any other client is refused. |
| No offset in it, and all its records came after the group did | Its first record, so nothing is skipped in a new topic. That is stored as the group's offset, which retention can overtake. |
| No offset in it, but has committed progress in the topic, or elsewhere and has rebalanced since | Its oldest record, or the error above if one has expired that came since. librdkafka and kafkajs commit nothing for a quiet partition, and on Kafka would skip what comes to it. |
| No offset in it, and a restore or a recovery may have lost one | Its oldest record, or the error above if one has expired that came after the safe point. That holds for new groups too, until `braid group accept-new`. |
| None of these: the partition has older records, and the group is new to it or has never committed | What `auto.offset.reset` says, by default the end at the moment that the consumer asks. |

No clock decides which records came after. Where an outage leaves that open, the group starts at the oldest record or waits for the shard. A group that uses `assign()` has a topic from its first commit there.
A commit of -2 or -1, with which kafkajs resets a group, stores the partition's beginning or its end.
Deleting a group's offsets makes it new to their topic.

A commit beyond the end is refused with `OFFSET_OUT_OF_RANGE`. kafkajs would hide that from `admin.setOffsets`, so its commit is stored. The group's consumers then get
the error above, and once the partition has reached the offset, new ones start at the end that it had at the commit.

A seek beyond the end stays an error until the consumer that got the error seeks elsewhere, on every node, and also if it restarts on the same host with the same `client.id`.

### Commits in an outage

While a partition's shard has no leader, a commit is stored if the group, a surviving replica or the client's fetches have reached its offset.
A checked client must also have kept its connection since its last commit. Otherwise that partition gets `COORDINATOR_LOAD_IN_PROGRESS`. The others are stored, but a synchronous commit blocks its consumer.

### How large offsets get

Offsets stay below 2<sup>53</sup>, up to which JavaScript's numbers are exact, through at least 50 restores or recovery commands in a feed's life.

A feed that takes a dropped one's name, or is made after a restore or a recovery of the catalog, begins above 10<sup>13</sup>, and now and then so does another. An offset of the earlier feed gets the error above, and offset 0 is the beginning of any feed. A name can be used again 200 times.

Releases up to 0.5.0 left higher offsets. If a topic's end is above 9 × 10<sup>15</sup>, JavaScript clients on librdkafka are refused, and so is kcat unless you set `client.software.name`. Give them a new feed.

### After a forced recovery

A forced recovery may give up a shard's last changes, and so may a restore.
In each partition that uses the shard, offsets after the recovery's safe point then continue
higher by a random amount between 10<sup>13</sup> and 10<sup>14</sup>: 0 to 9, say, and then 40215140000010.
A consumer at 10 or below crosses the gap and misses nothing. One at 11 or above has read changes that may
be gone, and gets the error above, whether a group or your own store held its offset. Until a consumer has crossed the gap,
Kafka's tools overstate its lag; `braid group show` does not.

A Spark query with `maxOffsetsPerTrigger` counts its way into the gap, and gets the error though it has lost nothing. The node's log names both ends of the gap. Start the query
with a new checkpoint, and with `startingOffsets` at the far end or `startingTimestamp` at the safe point.

A consumer may have read further than it committed. So a group stops if its own shard, or one of its topics, may have lost changes, whether it subscribes or assigns.
Its joins, commits and requests for offsets get `TOPIC_AUTHORIZATION_FAILED`. Check the copies of all members, and run `braid group resume`.

Until then no fetch crosses the gap from the host and `client.id` of one of its consumers. Give each program its own `client.id`, so that no other waits with them.

The loss may also have taken a group's record of its consumers. So until `braid group accept-new`, only the consumers of resumed groups cross a gap.
**Consumers without a group wait for that command,** with `NOT_LEADER_OR_FOLLOWER` and a line in the node's log.

From `kafka.md`:

## Writing

A record is saved with its key, value, headers and timestamp as they are. A null value deletes the key. The
acknowledgement means that the record is on a majority of disks, also with `acks=1`. Where it goes depends on
who made the table.

| Producer | Promise |
| --- | --- |
| Idempotent | Each record is saved once and in order, if its retries are unchanged, through any failure short of lost data. A batch is saved whole or not at all, though readers of a hashed table may see its parts at different moments. |
| Not idempotent, with `acks=1` or `all` | With no failure each record is saved once and in order: a busy cluster slows the producer down. After a failure a retry may save a record twice, and with several requests in flight out of order. A batch that was refused or hung up on is never saved behind its retry. |

With `acks=0` records can be lost though no node fails, as on Apache Kafka. After a refused write `braid doctor` warns. Use `acks=1` for records that matter.

After a timeout or an error, the Java client and librdkafka number their unanswered records again. A batch with records that may be saved already then fails with `INVALID_PRODUCER_EPOCH` (`UNKNOWN_SERVER_ERROR` in other clients),
and the producer goes on. If your program sends them again, they fail at most once more for each saved batch, and are then saved as new records. After a reconnection, a producer whose timestamps do not rise can get that error for a few new records too.

While a shard's disks are full or it has no majority, an idempotent producer's batches for it get `REQUEST_TIMED_OUT`, and are retried. Those for other shards go on after 3.5 s at most.
On full disks a plain producer gets `KAFKA_STORAGE_ERROR`, and may retry. If a part of its batch is saved, as can happen in a hashed table, it gets `INVALID_RECORD` instead, whose message says so.

Only the Java client is idempotent by default. Set `enable.idempotence=true` in librdkafka and kcat, `idempotent: true`
in kafkajs, and `producer.enable.idempotence=true` in Kafka Connect.

### Retries in kafkajs

kafkajs does not send a failed request again as it was: it partitions, numbers and dates the records anew. So its retries can save records twice, on Apache Kafka
[as on Braid](../experiments/kafka-client-faults/README.md). **Give records keys, and await each send before the next.**

Where a sequence number comes again with other records, Kafka drops them silently. Braid fails one send in that partition with `INVALID_RECORD`, and the producer goes on. sarama gets that error for a retry that it has cut into other batches, some of whose records are saved.
After over 256 such batches in 15 minutes, the producer fails in that partition for good: make a new one.

From `kafka.md`:

## Limits

| | |
| --- | --- |
| Not supported | Transactions, share groups, ACLs, and placing replicas or leaders by hand. Each gets an error. |
| Names | Up to 249 characters, not starting with `.` or `-`. |
| Size | A value may have 1 MiB, and a record 1,120 KiB with its key and up to 32,768 headers. A larger one fails its whole batch. Before compression a batch may hold 8 MiB and 150,000 records. An idempotent producer's may hold 1.5 MiB, counting about 15 bytes more for each record; the Java client splits a larger one. A write request may have a twelfth of the heap, from 8 to 100 MiB, and any other 8 MiB. One that names over 16,384 partitions (8,192 with a heap under 512 MiB), or has a list of over 8,192, ends its connection. |
| Producers | Each shard, or for hashed tables each run of shards, remembers 1,024 pairs of idempotent producer and partition for good. Beyond that it forgets those idle for a day, and beyond 8,192 those that have closed or been idle for 15 minutes. The last 32,768 forgotten go on unnoticed, but their retries are refused. An earlier one gets five errors, and so can a new producer whose timestamps are as old. Beyond 16,384 active ones, new ones wait, and `braid doctor` says so. |
| Brokers | Each client is sent to one node for all its partitions, chosen by its token, host and `client.id`. Give many clients on one host different ids. A producer that is not idempotent stays on its node while its connection is open, and a new connection's first write waits until other nodes have saved what its id has sent them. Groups have four coordinators for every 96 shards. |
| Slow consumers | Consumers share a node's encoded batches. Those that are far apart each need a read of history, of which a node has one for each 2 MiB of its memory budget. Beyond that they take turns of 2 s. |
| Stalled clients | Unfinished requests, waiting requests and unsent replies share the node's memory budget. Beyond half of it a fetch gets at most 256 KiB or one batch. Beyond all of it, those that have held the most for longest are disconnected, and the node's log says so. A consumer then connects again and misses nothing. Writes that the node cannot take yet wait in their sockets. |
| Idle connections | Closed after 10 minutes, as by Kafka, and within a minute if their host has vanished. If it vanishes during a reply, that takes about 15 minutes. |

From `groups.md`:

## After a restore or a recovery

A restore loses the groups that were made after the backup, and a forced recovery those that its shards got after the safe point.
Those shards take every group that they do not know for a lost one. It is made, but
stopped, and starts early:

| It asks for | It starts at | It gets an error if retention has removed |
| --- | --- | --- |
| `latest`, an age | The safe point, less the age | A change from then on |
| `earliest` | The feed's first change | Any of its changes |
| A time | That time | A change from then on |
| Kafka's offsets | The oldest record, once it is resumed | A record after the safe point |

The error is that of an expired checkpoint, and the group is made all the same. Reload its copy if it has one, and seek it. A new group that asks for a snapshot is refused, and is not made.

Once `braid group list` has all your groups again, run `braid group accept-new --force`, or `admin().acceptNewGroups()`. It needs `--admin '*'`. New groups then start
where they ask, as would a lost one, and Kafka consumers without a group go on.

Only you know whether a Kafka group that was refused meanwhile had been in use before. The command lists those, and needs each named: with `--lost` it starts at its oldest records,
and with `--new` it is dropped, and starts where its consumers ask. Once you name any, new groups are accepted, so the list grows no further. Those that you left out stay refused until you repeat the command.

### Stopped groups

A group stops if its own shard was restored or recovered, which can undo a seek or a drop. It also stops if its feed may have lost changes, and:

- it has had a reader other than a Java worker: a Kafka consumer, an HTTP reader or worker, or a call of `checkpoints`, `checkpoint` or `commit`;
- a worker crashed, was fenced or closed with a batch in hand after the safe point; or
- it has reached a hand-off after the safe point.

So a restore stops every group with checkpoints. Every forced recovery counts as a possible loss, even if two survivors agree. With own cursors, only a stream without one is refused, until `group resume NAME` or a worker names the group's fixed start.

A stopped group's workers are fenced, its joins, reads and commits get `CURSOR_UNSAFE`, and `braid doctor` names it. Check its copy, and repeat any lost seek or drop. Then:

```sh
braid group resume           # Lists the stopped groups.
braid group resume --force   # Lets all go on from their checkpoints. Or name some.
```

The library has `groups().resume(name)`. A seek also ends the stop, and is needed if a checkpoint itself was lost.

## How it works, and limits

A group is one register of the shard that its name hashes to, and its coordinator runs on that shard's leader. Each worker keeps
one request open, through a node that it reads from. The request is answered when there is news, or after 2.5 s at most.

A name has up to 255 characters. A group's members and checkpoints may take 1 MiB, and all groups of a shard 6 MiB; a request
that needs more gets `TOO_LARGE`, but a resize may take a group beyond 1 MiB. Groups also count against the heap of each node that has their shard, with 512 bytes and
72 for each stream, or their size if that is more. A new group gets `TOO_LARGE` beyond a twelfth of the heap, and one that grows by over 1 KiB at once
beyond a tenth; for a Kafka group, only Kafka groups count towards that. Workers can still join and commit, until the groups store an eighth. Groups follow a resize up to a third of the heap, or their
shard's 6 MiB. Beyond that their workers end with `TOO_LARGE`, and resume from the checkpoints once other groups are dropped or the heap is larger. So three nodes of 256 MB take 75 groups of 4,096 streams, or 7,900 of 32. A shard's leader judges by
its own heap, so give all nodes the same.

A group keeps its feed and kind of cursors until it or the feed is dropped; it never expires. The group of a dropped table stays.
On a secured cluster it belongs to the owner of the token that made it.

From `testing.md`:

## The simulation

Node and client code reaches the outside only through the interfaces in `braid.host`. The module `testing/harness` implements
them on one thread, with simulated time. One seed then decides the cluster, the clients, the faults and the timing of
every message, and replays them exactly for as long as the code is unchanged.

A run has 5 to 12 nodes, at least 1,000 writes and 3 to 52 faults, which overlap. Most faults are aimed at a write in
flight, and half at a leader. Windows, files, journal segments, pages and buffers are tiny, so sealing, copying,
trimming and back-pressure happen within a few simulated seconds. Meanwhile:

- Up to two Kafka producers write beside the library's writers, through the real frontend. An idempotent one has five batches in
  flight, through any nodes, and after a final error numbers them again as Java's client, librdkafka, sarama or kafkajs does.
- Kafka consumers fetch through any node, from either edge, an offset, a time or any reader's cursor. Each record's offset is checked, and in runs without a loss their start and each watermark. A group's members have the habits of librdkafka, sarama or kafka-go, and crash. No commit may pass a record that none got, and a group that got a lost change must have an error, and commit no newer one until it is resumed.
- Up to two HTTP writers send numbered requests, which they retry on any node, or plain ones. An HTTP client that has
  waited in vain for a machine that is off leaves it out until it is back.
- HTTP readers take pages, lines and events, also in gzip, and give up on silent nodes. An HTTP team works through fenced
  workers or one checkpoint of the whole feed.
- Readers open every kind of view, from every kind of start, through any node. They stall, and resume from old cursors, also of readers that used the other of the library and HTTP.
- In half of the runs the tables keep their latest values. Readers of snapshots stall and resume, and their rows are checked against a plain map.
- A group's workers stall, crash, leave and are replaced, with checkpoints or with cursors of their own. Under trims they get all, or `CURSOR_EXPIRED`.
- An operator moves partitions, resizes and rebalances a feed, raises and lowers the retention, and adds and removes nodes.

| Part | Faults |
| --- | --- |
| Machines | Power cuts of one node or all, also in the middle of a disk job. Kills, orderly stops and pauses. A node destroyed for good. A node that is paused, or cut from all others, until its clients have gone elsewhere. |
| Network | Cuts, one-way cuts, splits, delays, resets and black holes. Replication messages are also dropped, repeated and reordered. |
| Disks | Unsynced writes and folder changes dropped or torn. Empty, old, bit-flipped, full and stalled disks. A failed `fsync`, whose pages stay readable but are never saved, as on Linux. |
| Clocks | Steps of up to nine days, either way, which is far beyond the retention. Most clocks leap ahead together, or all swing back and forth, or all go back while a shard or the catalog is down. |
| Clients | Pauses, cuts and resets. Writers and workers also crash. |

If a torn write beside a lost disk makes a shard wait for an operator, the run puts an old copy of that disk back.

These faults keep to the limits that Braid states. Only one node at a time has lost data, and no node crashes within 10 s of
another's death. One run in seven keeps a node dead while its neighbours restart, on any disk, and fail at random; service must return
without it. One in nine starts a cut-off node on another machine, and later lets its old process meet a peer during a cut. One run in six goes beyond the limits, with one of two losses under load:

| Loss | What happens |
| --- | --- |
| A restore | All disks are copied, of stopped or of running nodes, and later put back, as files or as blocks. Files are named, and most rollbacks of blocks are not. |
| A forced recovery | One replica is cut off, often the leader, the others go on without it and die, and it is made the survivor. Or all lose power and one never returns, and then no commit may be lost. A survivor may lose power in the midst. |

One seed in four has **moves**: shards are split, merged and moved among the other faults. `braid simulate --moves` gives them to every seed. In a quarter of these, ended shards are retired. If such a run has a loss, retention then takes one table and later all, while readers and snapshots go on and every Kafka record must keep its offset.
In half of those the balancer works too, fifty times as fast as usual, and must come to rest at the end. `-Dbraid.balancing` decides that.
Some checks are [weaker there](../journal/clients-across-moves.md#checks-that-were-relaxed).

One seed in six has **mixed releases**: among the faults, nodes go back to the earlier one and the operator upgrades the cluster. The two differ only
in the versions that they speak. `-Dbraid.upgrades` decides it for every seed.

One seed in five also runs a **series of losses** without other faults: backups, restores of any of them, forced recoveries, and second ones from a node that never heard of the
first. Tables are made in between, writers of all three protocols outlive it all, and the nodes that were left out return. Whoever wrote a lost change must get an error before its next success. Each change must be in its own table. What can be read after an operator's command
must stay, and nothing else come back. A restore is named or announced, nodes start on empty or newer folders in its midst, and it must give exactly the backup. A node may fail between a preview and its recovery, which must still keep what the preview kept.

Another in five runs **rival histories** under random clocks: the nodes that a recovery gives up write before it, after it or in a recovery of their own. Every acknowledged change
must end in its table or in the lost files of each node that had it, though these return to power cuts and full disks. A third loses only groups, seeks and drops: none may skip.
In a fourth, a cluster grows from one node or back from a recovery, and then one node starts first, on its **old disk** from any moment. It may acknowledge nothing alone, and no node may stop.
In the fifth, groups of every kind fail on **bad changes**, which operators skip while nodes, workers and the commands themselves crash. Every good change must come in order, and every skipped one have a dead letter.

### What is checked

The checker, `braid.simulation.check`, sees only what clients saw.

| Promise | Check |
| --- | --- |
| Saved once | Each write has one position, the same in its acknowledgement and for every reader. Sequence numbers are dense. |
| In order | A writer's writes to a partition keep their order. A group processes no change before an earlier one of its partition. |
| Pinned tables | A Kafka record is in the partition that its producer chose, at the offset that was acknowledged. |
| No late write | A plain write that was refused, hung up on or left in a long-paused node comes before every later one, or never. |
| No gap | Between its start and its last cursor, each reader got exactly its view's changes and hand-offs. |
| Marks hold | Nothing arrives at or below a cursor already given. |
| All or none | A write of unknown outcome that anyone has read counts as saved. |
| Starts and ends | `latest` misses no later write, and `--until-now` no earlier acknowledged one. |
| Expiry | A reader's cursor expires only if a later change of its stream was old enough to be trimmed, or more of its hand-offs were dropped than a stream keeps. |
| Earliest | A reader from there misses no retained change, however unevenly shards were trimmed. |
| Losses | Only changes after the backup or the safe point are lost. Whoever read one is refused, its writer is told, and cursors from before resume. |
| Groups | One that has processed a lost change is told before a newer one, also if that worker or reader has gone, unless whole disks were rolled back without a word. A coordinator reports an expired checkpoint within 2 s, and no other. An only HTTP worker has everything when it is told `finished`. |
| Old layouts | A layout is dropped only if all its changes were old enough to be trimmed. |
| Clocks | No time that a reader supplies becomes a stamp. A change has one time, in its receipt and for every reader, which is at most 11 s ahead of the clocks. A start by time passes over only what is dated before it or in the future, and no later write if that time has passed. |
| Idle partitions | No running node has examined idle partitions, or those of other streams, in vain. |
| Healing | Once faults end, every replica, writer, reader and group catches up, each within a simulated minute. |

Any exception on a node's or client's loop also fails the run.

From `promises.md`:

### Faults

Each comes once, most in the seed's order, and the cluster must heal before the next.

| Part | Faults |
| --- | --- |
| Processes | One, two or all nodes killed, and two of the catalog's. One stopped by SIGTERM. One paused. One paused while another is killed. |
| Network | One node cut from the others for 11 s, or from its clients too. Two nodes cut from the rest. |
| Disks | A restart on an old copy, on an empty disk, or with flipped bits. All nodes killed, and one disk emptied. |
| One copy left | A leader and its first follower killed together. One returns empty, seconds before the other returns whole. Each has its turn. |
| Overload | A flood of 400,000 writes, and a leader killed once a quarter of it is saved. Another flood comes with the follower's emptied disk. |
| Clocks | A leader restarted an hour behind. A running leader's clock put two days ahead, and back. |
| Placement | A drain, cancelled after a few seconds. A node added and another removed, while a third is killed. |
