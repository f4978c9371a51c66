# A grown cluster refused three founders

**Found by** a tester of the operator's tools. With `cluster.size = 1` left as it was and three founders listed, both as the manual says, a node did not start.

**Cause.** The number of founders had to follow from the size.

**Fix.** The size is at least the number of founders.

**Cost.** A new cluster with such a file waits for all its founders, where it was refused.

**Test.** `ConfigurationTest.aClusterThatHasGrownListsThreeFoundersAndKeepsItsSize`.
