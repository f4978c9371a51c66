# Revocations that hold, and hosts that wait

## `token revoke` returned too early

A node that was cut off served a revoked token for up to 60 s after the command had succeeded. Nothing can make that node stop sooner, so the command now waits:
for each node's confirmation, or for 62 s on the stopwatch of the catalog's leader, which begins anew after an election.

| Option | Verdict |
| --- | --- |
| Refuse with `BUSY` until then | Not built. The wait is longer than a client's default timeout, and would look like a failure. |
| Take a refused connection for a dead node | Not built. A firewall refuses too. |
| **Answer with the silent nodes, and let the client ask again** | Chosen. The command can name them. |

The price is a minute for each revocation while a node is down. The token is refused everywhere else at once, as before. A node that was removed while it was cut off is no member, but still has
its lease. So the leader also waits for nodes whose removal it has known for less than 62 s, and only members renew a lease.

A token that revoked itself read on for the second in which its link waited for the answer. That link now sends the answer and nothing else.

## Counting hidden feeds

A hidden feed's number got `FORBIDDEN`, and an unused one `NOT_FOUND`. Both get `NOT_FOUND` now, after the same refresh of the catalog. `FORBIDDEN` for both would have told
a sound reader of a dropped feed that it had lost its right. Writes had the same leak. The counter `catalog_bytes` and a token's own feeds' numbers still hint at how much there is.

## Requests that timed out

The leader notes its last stamp each second, and refuses tickets up to the one of a minute ago. A drop had no ticket, and got one. A client that still waits takes a new
ticket, which a long `node remove` needs. Counting on followers too would survive elections, but a follower's last stamp may be of an entry that is lost, and above sound tickets.
A request that is already in a log stays beyond any deadline, so the error says that the outcome is unknown.

## Hosts that a restore has forgotten

[Accepting only members' certificates](rights-that-end.md#a-removed-nodes-certificate) had been turned down for the step that it adds. It now applies once the catalog may lack a removal.

| Option | Verdict |
| --- | --- |
| Every node refuses every unknown certificate | Not built. After a restore on new hosts, or a change of the authority, no leader could be elected to take the admission. |
| Trust certificates that were made after the restore | Not built. It rests on the signer's clock. |
| Check only once a node has caught up | Not built. Every restart would let a removed host in. |
| **A node checks only if its own certificate is on record, and a linked member has 10 s to declare its own** | Chosen. |

This replaced the recording of a removed node's certificate when it came back under its old number. It stops a removed host that is started as a node. It does not stop an attacker
who links while a node has no catalog, or before the restore is on record: until then that node has nothing by which to tell.
