# A slow mark on the catalog's leader drew all nodes to one replica

Found by the [priced simulation](../priced-simulation.md) on 960 nodes. Node 0 was marked as slow. From then on, nodes dialled 1,000 to 1,900 times a second, and the catalog's other two replicas were full. They hold data shards too. When a zone was then cut off, some writes still waited 16 s later, when the run was ended.

`SlowLeaders` corrects each guess that names a slow node, by asking another replica. Every node has a guess for the catalog from when it joined, so all of them dialled the same replica at once. It could not greet them in time, so they tried the third, and again.

Now a guess is corrected only while the node that it names is in use: a call is open, or its link was asked for in the last 2 s. A node that needs the guess later corrects it 0.1 s after its first call. The mark costs 43 dials, on 60 nodes as on 120, where it cost two for each node.

Test: `SlowCatalogLeaderTest`.
