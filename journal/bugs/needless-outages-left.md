# Six small bugs that were reproduced and listed (open)

**Found by** a review of the journal and the docs. Each now has a simulated test that is expected to fail, in `NeedlessOutagesTest` or `LateAdminRequestsTest`. No fix was built.

| Bug | Cause | A fix needs |
| --- | --- | --- |
| JN32: a node that keeps lost changes stops whole | A salvage reads a stopped folder, and all shards share its journal. | A salvage from a running node. |
| JN39: both processes of a moved node stop | Each is replaced for good in one peer's record. The test needs a peer with an empty disk. | An order of processes that no cut can reverse. Either may have a stale log, so stopping is safe. |
| JN40: no node is ready if all lack one window | Readiness cannot tell that from a repair under way. | `Repair` to tell a final lack from a passing refusal. A wrong yes would let a rollout wipe the last copy. |
| JN51: a stream waits for the catalog in a shift | Only the catalog knows whether the shift was committed, and a change must have one time. | A decision that the shards can find out without it. |
| JN52: a timed-out order takes effect | Its ticket has no deadline. | A deadline in the leader's time, as writes have. An order that is in the log already would stay in doubt. |
| DC45: no node is ready alone | It cannot tell stopped peers from a wrong address. | A second probe, which is a feature. |

The last session built no fix for JN39 or JN51 either: each needs a new agreement between nodes, and no session was left to mend one. [JN52](late-order-undoes-later.md) has no complete fix.

JN40 was read through once more, and no fix was built. A source gives only the windows before its own damage, so a repair that fails everywhere does not show that no replica has more. A safe yes needs the
replicas to compare their sound windows, which is a new message. DC45 has no fix within one probe: a node whose peers are stopped and one that a wrong setting cuts off see the same silence, and a rollout needs a no from the second.
