# A founder on an empty disk started a second cluster

**Found by** a tester. A cluster of one had grown to three. Node 0's disk was replaced as documented, and it founded a new cluster, was ready, and
acknowledged writes that the real one never had. The docs admitted the same for three founders that are emptied together, and that an empty founder never
finds its cluster if the other founders are dead or removed.

**Cause.** Founders asked only each other whether a cluster exists.

**Fix.** The nodes of a living cluster keep dialling a peer that they miss, and their greeting names the cluster. A founder now listens for 2 s before it
founds. If it is called, it takes the catalog over the caller's link, and never founds (`Founders`). The simulation no longer spares the last founder's disk.

**Cost.** A cluster's very first start takes 2 s longer.

**What is left.** If every listed founder is empty and no other node reaches any of them in those 2 s, they still found a cluster. Their files, disks and
messages are then exactly those of a first start, so only a separate step for founding could tell the two apart, and every deployment would have to add it.
With three founders listed, it takes three lost disks. An empty founder that holds no replica and has no living founder to ask is found only when
something surveys it, such as `cluster status`.

**Tests.** `SecondClusterTest`: `onlyFounderOfAClusterThatHasGrownRejoinsItOnAnEmptyDisk`, `allFoundersOnEmptyDisksJoinTheNodesThatAreLeft` and
`emptyFounderFindsItsClusterThoughTheOtherFoundersAreRemoved`.
