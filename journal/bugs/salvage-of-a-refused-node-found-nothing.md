# The salvage of a refused node found nothing, and succeeded

**Found by** a tester, on real nodes (t4ops/x-removed). A secured node missed a recovery and was removed. As `node remove` advises, it was started once and salvaged.
The salvage exited 0 with "nothing that the cluster is known to lack", though ten acknowledged writes were only there.

**Cause.** The removal had ended the node's certificate, so it never heard of the recovery. Nothing in its folder showed that.

**Fix.** A node's process makes the empty file `no-news` as it starts, and deletes it when it has joined or heard of its removal.
A salvage that finds nothing beside that file fails, and names `--all`. That covers every kind of refusal, and a cluster that was out of reach.
A mark at the refusal would not do: under a supervisor the next start would have to clear it, and may be stopped before it is refused.

**Cost.** One empty file at each start. The salvage of a node that was stopped in the moment before it joined fails too.

**Left.** A node that was never started after the recovery, or whose disk has no room for an empty file, gets the old answer, which says to start it first.
The start with a new certificate ends that one too, if the catalog knew none of the removed node.

**Test.** `SalvageCommandTest.aNodeThatDidNotGetThroughToTheClusterIsNotSaidToHaveNothing`. The tester's script now gets the error.

**Still open.** `ConsentLimitsTest.aSalvageDoesNotCallAFolderEmptyWhoseNodeHasNotRunSinceTheRecovery` shows the node that was never started, by the checks that the command makes, and is expected to fail.
The form with a full disk also needs a refusal by the cluster. It was not run, and is not listed.
A refused node that had stopped for an earlier recovery [is not covered either](salvage-trusts-an-old-comparison.md).
