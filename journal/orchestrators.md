# Readiness, and addresses that change

**Problem.** `/ready` said no until the cluster had formed. An orchestrator that starts each node once the last is ready never
started the second.

| Option | Verdict |
| --- | --- |
| Only tell users to start all nodes at once | Not enough: the default of a StatefulSet is one by one. |
| Ready whenever a node lacks only peers that do not answer | Not built. It also covers a restart of all nodes, but a node with a wrong certificate looks the same. A rollout of that mistake would go on through every node. |
| Ready until the node has first been in a formed cluster | Taken. It starts 5 s after the process, so an empty node that replaces a lost one has found the cluster by then. |

A restart of all nodes therefore still needs them started together, and the example says so.

**Variables** begin with `BRAID_CONF_`. Under plain `BRAID_`, a misspelt name could not be refused: Kubernetes sets `BRAID_PORT` and others for
a service named braid.

**Addresses.** Nodes already coped with moving. The test that moves all three in turn, under load, hung instead in its clients. They had
learnt addresses only when they opened, and writers every 30 s, so they were left with three dead ones. A client now asks after
each node that it loses, at growing intervals.

With one shard that test hung again now and then. A reader then uses one node, and does not notice the loss of the others. If its node
moved last, it was left with the three first addresses. Asking at intervals would cost every idle client, and still lose to a quick
rollout. So a node tells its connected clients of each changed address in its catalog (`AddressNews`, `NewAddressesTest`). A client that
is connected to no node throughout still needs a name that leads to one.
