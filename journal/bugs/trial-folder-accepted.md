# A node with the folder of a one-node cluster served that cluster

**Found by** a tester. Node 0 of three was given the folder of an earlier trial. It was ready, called itself healthy, and acknowledged writes that the
real cluster never had.

**Cause.** A node greeted the founders only if it had no catalog or could not join. One that is its own catalog's majority always can.

**Fix.** Every node that starts with a catalog greets the founders, and stops with `WRONG_CLUSTER` if most are of another cluster. If its catalog has
never had as many nodes as most of the founders, it turns clients away and is not ready until most founders have answered, so a cut opens no window.

**Cost.** One greeting to each founder at each start. A cluster of one whose file already lists three founders serves only once a second of them runs.

**Tests.** `SecondClusterTest.folderOfAClusterOfOneServesNobodyAndStopsOnceTheFoundersAnswer`, and
`clusterOfOneMayRestartWithTheFoundersThatItIsAboutToGet` for the case that must still work.
