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
