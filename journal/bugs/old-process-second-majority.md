# The old process of a moved node formed a second majority

**Found by** a tester. A node's host was cut off and the node was started elsewhere. Later the old process met one peer during
another cut. Both halves acknowledged writes, up to 194 of 500 were lost, and nodes crashed.

**Cause.** A replica is distrusted only when it starts. The old process never did, so its vote counted though its log was stale, and
peers took whichever process had spoken last for the node.

**Fix.** A node hears one process of each peer (`Contact`). It admits another only when that answers a message sent after the earlier ones
were known, and those are then replaced for good (`Processes`). This goes into the journal before any later entry, and to the other peers before any later Raft message. A new replica
hears from its peers before it is trusted, so it knows too. To Raft, a replaced process is one that has crashed, so the model's rules are unchanged.
A replaced process is refused at its greeting and stops with `CONFLICT` (`Twins`). It needs no clock and no catalog, and works when both processes have one address.

**Cost.** Two fields in each message between peers, one journal record and sync for each restart of a peer, and journal format 2.
If cuts make different peers admit different processes at once, both processes stop.

**Bounds.** A node remembers the last 256 replaced processes of each peer. The record is synced at once but not awaited, so both peers
would forget a new process if both lost power before either had finished one sync after meeting it.

**Tests.** `OldProcessTest`, with one address and with two, and with peers that restart or lose their disk. `Relocation` does it in the seeded runs.
