# A refused node that has once stopped for a recovery is said to have nothing of a later loss

**Found by** a tester, on real nodes (t4fix3/01), after what was then the last change to the system. Two more followed, and neither touches the salvage. It is open.

**How it showed.** On a secured cluster, a recovery lost a change of `orders`. Node 2 returned and stopped for it. A second recovery lost ten acknowledged changes of `stock`, which node 2 had.
Node 2 was removed with `--force`, which ended its certificate. As that command advises, it was started once, was refused, and was salvaged.
The summary exited 0 and listed only `orders`. `--table stock` exited 0 and printed nothing. An operator who then deletes the folder loses the ten changes.
If node 2 is not started between the recoveries, both commands fail and name `--all`. A second run of the script and its control gave the same.

`put` refuses the lines of `orders`, as they are from before the last recovery. But its advice to remove the `salvaged` fields saves only those, and names no `--all`.
The tester saw the same empty salvage after a restore, without security, where the node stops with `WRONG_CLUSTER`. There the node's last words do name `--all`.

**Cause.** This is a gap in [an earlier fix](salvage-of-a-refused-node-found-nothing.md). `LeftOutFolder.requireNews` heeds the file `no-news` only if the folder has no comparisons, and those of the earlier stop stay there.
Also, `SalvageCommand` asks it only if it has found nothing.

**Fix.** None was built. Failing every salvage of a folder marked `no-news` would also fail a node that its supervisor had restarted and the operator stopped before it compared.
The tester proposes to delete `no-news` when comparisons are saved, to heed it whatever is found, and to name `--all` in `put`'s refusal. That was not tried.

**How to avoid it.** `--table TABLE --all` prints all that the folder has. Check each table so before deleting the folder of a refused node.

**Test.** `StaleComparisonTest.norIsOneThatHasStoppedForTheFirst` is expected to fail. It is simulated, makes the checks of `--table stock`, and has a cut in place of the refusal.
Its control, `aRefusedNodeIsNotSaidToHaveNothingOfTheSecondLoss`, passes. No test shows the summary or the form after a restore.
