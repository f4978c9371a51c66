# A founder on an empty disk started a second cluster

**Found by** a tester. A cluster of one had grown to three. Node 0's disk was replaced as documented, and it founded a new cluster, was ready, and
acknowledged writes that the real one never had. The docs admitted the same for three founders that are emptied together, and that an empty founder never
finds its cluster if the other founders are dead or removed.

**Cause.** Founders asked only each other whether a cluster exists.

**Fix.** The nodes of a living cluster keep dialling a peer that they miss, and their greeting names the cluster. A founder now listens for 2 s before it
founds. If it is called, it takes the catalog over the caller's link, and never founds (`Founders`). The simulation no longer spares the last founder's disk.

**Cost.** A cluster's very first start takes 2 s longer.

**What is left.** If every listed founder is empty and no other node reaches any of them in those 2 s, they still found a cluster. Take two runs: a first
start by the manual, which must found a cluster, and this one, which must not. The founders' files, disks and messages are the same in both. So only a separate step for
founding could tell them apart. That is possible, and is not built: every deployment and script that starts a cluster would have to add it.
With three founders listed, it takes three lost disks while every other node is down, and the new cluster takes writes only if `cluster.size` nodes join it.

| Tried on paper | Why not |
| --- | --- |
| A note of the cluster beside the node's settings file | That folder is often read-only, and a new machine has no note. The manual's way to begin anew leaves the note too. |
| Founding only once `cluster.size` nodes have called | It is what placing the shards already waits for. A cluster that has grown still has its first size in its files. Status could no longer list the nodes that have joined. |
| A cluster id or a founding step that the operator gives | It would work, but no first start by the manual of any release would. |

**Tests.** `SecondClusterTest`: `onlyFounderOfAClusterThatHasGrownRejoinsItOnAnEmptyDisk`, `allFoundersOnEmptyDisksJoinTheNodesThatAreLeft` and
`emptyFounderFindsItsClusterThoughTheOtherFoundersAreRemoved`.
