# An HTTP worker that named its start was told to name one

**Found by** seed 65014898 on the final code, in the last half hour. It was [fixed later](../renewed-ids.md#a-join-that-makes-its-group).

**How it showed.** During a forced recovery a worker's join, with `from`, got a final `NOT_FOUND`: the group "must say where it starts". The run ended there, so it shows nothing about what would have followed.

**Cause,** by reading only. `ReadRoutes.join` joins, makes the group if that is not found, and joins once more, without a start. If the recovery loses the group between the last two steps, that refusal is passed on.

**Test.** `LostJoinTest` replays the seed, and is expected to fail. It is no scenario, so the next change to the system may make it pass with the bug still there.
