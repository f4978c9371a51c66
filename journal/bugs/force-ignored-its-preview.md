# `recover all --force` planned anew, and lost what its preview had promised to keep

Found by a tester.

**How it showed.** The preview said that two survivors agreed and nothing would be lost. The better one paused for some seconds during
`--force`, which recovered from the other: 100 of 200 acknowledged writes were left.

**Cause.** The command fetched a new plan and carried it out unseen. A node that missed its survey counted as gone.

**Fix.** A preview is announced to every node that is up (`Previews`). A plan that will be carried out unseen is refused with `CONFLICT`
if it keeps a shorter log than was shown, or takes in a shard that a preview of all shards had left out. A second preview lets the operator
give up more. A token to be typed again would have broken every script that runs `--force`.

The audit then lost a shard on a busy machine with no preview at all: its only survivor stalled for 0.7 s and missed both surveys. So an unseen plan gives a node up
only after it has been tried in vain for 3 s.
The simulation also found a plan that its own check refused: among equal replicas both preferred a node, but not the same one. Now that decides only the survivor.

Nodes first remembered a preview only in memory, so one that had restarted took `--force` as if there had been none. Now each saves it in the file `preview`
before it answers. With a damaged file it refuses `--force` until the next preview.

**Cost.** One more message to each node for a preview, and a new file, for which the preview waits a second at most. `--force` can take up to 3 s longer.

**What is left.** A node that was down during the preview, or could not save it and has restarted, takes `--force` as if there had been none. That is **open**: if those that
were told are down, only the operator knows of the preview, so `--force` would have to name it. The known issue is
`KnownIssuesTest.aRecoveryIsHeldToAPreviewThatItsNodeHasMissed`. Without a preview, a longer stall [still passes for a loss](force-gives-up-a-stalled-survivor.md).

**Tests.** `TwoHistoriesTest.aCommandThatPlansAnewKeepsWhatThePreviewPromised`, `alsoIfTheWorseSurvivorHasRestartedSince`, `aNodeWhoseRecordOfThePreviewIsDamagedAsksForAnother`,
`aPreviewWaitsForNoHungDisk`, `aSurvivorThatStallsForTwoSecondsIsNotGivenUpEvenWithoutAPreview` and `aSecondPreviewLetsTheOperatorGiveUpMore`.
