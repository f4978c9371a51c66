# A needed node was called safe to stop as soon as it stalled

**Found by** a tester. With one node of three down, `node safe-to-stop --wait` rightly waited for a second one. That node then paused for
1.5 s, and the command said that it was down already, and exited with 0. The restart that followed stopped every shard.

**Cause.** Status listed the shards that need a node only if the node had answered that one survey. A node that was itself cut off therefore
also approved every other.

**Fix.** A silent node is judged like any other: it is safe to stop only if each of its shards has a leader and a sound majority without it.

**Cost.** The command no longer succeeds for a node that is really dead while its shards are down.

**Test.** `SafeToStopTest.aNeededNodeIsStillNeededWhileItStalls`.
