# One bad link and one restart stop shards (open)

**Found by** a tester. Nodes 0 and 2 cannot reach each other, and node 1 restarts under load. Shards then have no leader until the link heals,
though all three nodes are up. Nothing is lost.

**Cause.** While node 1 is away, a leader appends entries that only it has. It then has the best log, but reaches only an untrusted voter. Node 1
reaches everyone and could win unanimously, but has the shorter log, and becomes trusted only from a leader.

**Not fixed.** Three ways were thought through, and none was built:

| Way | Obstacle |
| --- | --- |
| The old leader votes for the shorter log | Unsafe. Its extra entries may have been committed with an ack that node 1's disk has lost. |
| Node 1 copies the best log before it stands | A new rule of elections, which the exhaustive model must check first. |
| Node 1 passes on the other two's messages | Raft's rules stay as they are. But `Contact` takes each failed redial for a loss of the peer, and history is copied over direct links, so both need a detour too. |

`node safe-to-stop` refuses node 1 beforehand, so it takes a crash or a restart that did not ask.
