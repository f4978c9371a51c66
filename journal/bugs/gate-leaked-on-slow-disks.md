# On slow disks, the write gate let in more than came out

**Found by** two fault tests, which failed once [each commit took two syncs](../second-sync.md).

**How it showed.** With syncs of up to 0.3 s, a light write waited 5 to 8 s behind another table's flood. With syncs of up to 0.2 s, each commit of a flood took 2 to 3 s, though the gate's window was at its least.

**Cause.** The gate stops counting a batch after 0.4 s, so that one stuck shard does not keep a table out of the others. On a slow disk every batch is that old. So the gate let in a window's worth every half second, whatever
came out, and the queue grew behind it, where nobody can pass.

**Fix.** A batch counts as stuck only after four of the node's own syncs more, of at most 1 s each.

**Cost.** On a node with a slow disk, a stuck shard holds up its tables' other shards for that much longer.

**Tests.** `WriteGateTest.batchesThatWaitForASlowDiskKeepTheGateShut`. `LateAtTheGateTest` and `LateKafkaWritesTest.aPinnedWriteThatWaitsBehindAFloodLapses` failed without the fix.
