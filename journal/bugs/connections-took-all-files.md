# Idle connections used up the open files

**Found by** an independent test of the core.

**How it showed.** With a limit of 4,096 files, 4,200 idle connections ended a node.

**Cause.** The ports' limits ignored that of the process.

**Fix.** `SocketLimit` counts the sockets of all ports as they are accepted, and keeps a quarter of the files, up to 4,096. Dividing the limit among the ports would have left each a few hundred.

**Cost.** With a low limit, clients are refused sooner.

**Test.** `SocketLimitTest`.
