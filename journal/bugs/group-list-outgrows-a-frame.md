# Very many groups broke the list of groups, and the connection that asked for it

Found by a tester. A token that may only read made 23,000 groups with names of 755 bytes. The list of groups and the
overview then failed every time with a retryable 503, and each attempt closed a connection that other requests shared.

**Cause.** All shards' groups were joined into one reply, which passed the 16 MiB of a frame. A connection that could not
send a message was closed.

**Fix.** The list comes in pages of up to 16 shards and about 2 MiB, which the client puts together. A reply of any kind that
fits no frame is replaced by `TOO_LARGE`, which names it, and the connection stays.

**Cost.** One request for each 16 shards. `ListGroups` and `GroupList` have a new field.

**Monitoring** had the same mistake twice. A node's answer now has at most 32,768 characters of names, and crowded shards' leaders are asked one by one.
A report keeps 5 MiB of groups and as much of findings, those with workers first, and a finding says how many it leaves out. The groups of a
crowded shard without a leader are not listed.

**Tests.** `ManyGroupsTest` and `NettyNetworkTest.aReplyThatFitsNoFrameBecomesARefusalAndTheConnectionStays`.
