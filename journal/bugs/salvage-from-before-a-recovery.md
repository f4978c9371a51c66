# A salvage from before a second recovery lost its newer value

**Found by** a tester of this round's fixes.

**How it showed.** A key was acknowledged as v1, v2, v3. One recovery kept v2. A node with v3 returned and stopped. A second recovery kept only v1.
After the manual's salvage of both eras the key read v1, v2 with `--outdated skip`, and v1, v3, v2 with `save`. Every command exited 0.

**Cause.** The stopped node printed only v3, by its comparison with the first recovery. The other era's folder had v2. The files shared no value, so `put` took the one for a newer change of the other.

**Fix.** A salvaged line names the last recovery that its node had heard of. `put` refuses it if the cluster's last is another, and says to start that node once more and salvage again.
Lines of a lost table, or of a log that shares nothing, leave nothing out and are not checked.

Refusing only if the later recovery kept less was not built. That recovery may also have left out another shard of the folder, which the old salvage lacks altogether.

**Cost.** Any later recovery or restore voids a printed salvage, also one of another shard, or one that kept everything. If its folder is gone or refused by then, the operator must remove the `salvaged` fields, and nothing is compared.
`salvaged` has a fourth number.

**Tests.** `SalvageCommandTest.aSalvageFromBeforeTheLastRecoveryIsRefused` fails without the refusal.
On four real nodes the tester's case was refused with `skip` and with `save`, and read v1, v2, v3 once the advice was followed. Its control was not refused for this (1 run each).

[Ids in a header](../salvaged-ids.md) have since replaced this fix, and closed what it left.
