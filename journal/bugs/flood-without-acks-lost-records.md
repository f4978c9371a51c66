# A flood of Kafka producers with acks=0 lost records when they exited

**Found by** a tester.

**How it showed.** With no fault, 300 kcat producers with `acks=0` each sent 1.5 MB to a node of 256 MB and exited. Of 450,000 records about 240,000 were missing.
None were if the producers stayed connected.

**Cause.** Once a client has closed, Netty's epoll transport reads its socket to the end whatever `autoRead` says. So `Inflow` bounded nothing, the whole
requests went into a share, and the budget evicted that.

**Fix.** `Leftovers` makes such a read find nothing, if the connection's writes all have `acks=0`, and reads the rest when the node has room. It reads the socket itself:
Netty takes a socket that awaits nothing out of epoll, and closes it if asked to read again, which a first attempt ran into. A client that is known to have closed gets no more answers.
Any other connection's close is still seen at once, so the bounds on late writes hold. A closed connection's waiting writes with `acks=0` no longer count as stalled.

The test found a second loss. A connection got its handlers in a later turn of another loop, and Netty threw away all that a client had sent and closed by then. That takes
a client that asks nothing before it writes. On a cluster without security the handlers are now there before the first read.

**What remains.** If an answer, as to a request for metadata, reaches a client that has closed with bytes unsent, its own kernel drops them. The node cannot see that close, which is
behind those bytes. In the tester's case that hit 3 producers and cost 4,370 records, and with 600 producers it hit 53 and cost 79,041. The manual says so.
[Other losses](producer-without-acks-loses-records.md) are open too.

**Elsewhere.** HTTP and native writers await answers, so their writes are meant to end with their connection.

**Cost.** Such a producer keeps its socket, and its place among the node's connections, until its requests are read. A second tester found that, beside a shard without a
majority, they took every place and shut out all Kafka clients. They now get half the places, and further ones are read at once and can be evicted, as before the fix. The tester's case then served its other clients.

**Test.** `LeftoversTest`, and `LingeringTest` for the count of places.

**Since 0.6.0.** [Pinned tables](../pinned-tables.md) says what changed. What remains is a limit in the manual, and no known issue.
