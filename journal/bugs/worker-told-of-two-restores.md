# A worker was told that two nodes of one restore had been parted

**Found by** seed 65016948 on the final code, in the last half hour.

**How it showed.** About 2 s after a named restore of stopped nodes, while nodes stuttered and restarted, a library worker got a final `WRONG_CLUSTER`: node 4 had the restore's history, and node 1 "another restore of that name".
The run ended there, so it does not show whether the two nodes would have joined.

**Cause.** Node 1 had restarted, and node 4 still had a link to its dead process. The restore's record names each node's folder by its new process. When node 4 took the record, it judged its open links anew, and the old greeting fitted no folder.
It rightly closed the link. But the calls on it failed with `WRONG_CLUSTER`, and one was a worker's request that node 4 had passed on. Printing both greetings in the seed's replay showed this.

**Fix.** A call to another node that ends so fails with `UNAVAILABLE`, and is retried. The client has reached the right cluster, whatever that node is. Only a founder's refusal keeps its code, since the node goes by it.

**Test.** `PartedLinkTest` closes a link in that way under a client's request. It replaces the replay of the seed.
