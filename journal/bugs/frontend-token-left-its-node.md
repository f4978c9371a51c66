# A Kafka consumer with a valid token got `TOPIC_AUTHORIZATION_FAILED` when a node was slow

**Found by** the audit's `slow`, on a secured cluster and a busy machine.

**How it showed.** The node logged "cannot read ...: The token is not one of this cluster's". Dropping the packets to a node's own port for 1.5 s at a time repeats it.

**Cause.** The Kafka frontend fills its cache with a token that only its own node knows. Like any client, it asked for the other nodes' addresses once its link had come into doubt.
At the next doubt it went to one of them, which rightly refused the token.

**Fix.** The client of that token looks for no other node (`withoutAddressSearch`), and waits for its own. Users' tokens were not affected: a node fetches the present catalog before it calls one unknown.

**Cost.** None.

**Test.** `FrontendTokenTest`.
