# A drain or a rebuild waited for ever for one bad link or one hung disk

**Found by** an independent test of the core (core/01, core/02), and for the removal by one of the operator's tools.

**How it showed.** With the shard's leader cut from the chosen target, or the target's disk hung, two shards were "being copied" for good
and all others waited for their turn. And `node remove` went through beside a dead node, so shards ended with two copies.

**Cause.** Only a full disk made the planner give a target up. A removal counted members, not nodes that are up.

**Fix.** `StalledCopies` has the one rule: a newcomer that cannot save, or that its leader does not reach, for 5 s is given up and shunned
for a minute. Status names the link. A removal asks who is up when it begins and before it ends.

Refusing a *drain* beside a dead node was tried, and undone: it drops no live copy, can be cancelled, and `MoveAfterADeathTest` needs it.

**Tests.** `StalledMovesTest`. All three were seen to fail first, the last while it still drained instead of removing.

**Cost.** A cut of over 5 s restarts a copy. A target behind a link that lives but carries next to nothing is not found.

A first form judged nodes, not copies. On real nodes it stuck in one run of two: a node that was a stalled target of one shard was taken
out of another, which it led, in place of the target that it could not reach.
