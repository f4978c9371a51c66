# After a crash, a shard waited for a stuck disk that alone had its newest entries

**Found by** a review of [the fix for crashes beside such a disk](crash-beside-stuck-disk.md).

**How it showed.** A and C had saved an entry that B lacked. C's disk filled or hung, and A came back without the entry. All three nodes ran, and nobody led until C's disk worked.

**Cause.** C rightly refused the two shorter logs, and could not stand, since a candidate first saved its term.

**Fix.** A stuck voter stands with its own vote marked as unsaved. The rule for such votes holds as it was: they count only if every voter votes, and a majority must have saved the term. That majority tells C of the term if
it restarts. The winner sends its log, the two others commit, and it hands over as any leader with a stuck disk does. If its term is saved meanwhile, its vote counts as usual. An untrusted replica stands so only if its log is saved.

**The model** lets a stuck voter stand, and now checks that service returns while one of three disks stays stuck. Without the new rule that check fails.
With it no promise broke in `ALL_IN` 3 3 2 2, 3 2 2 3, 3 3 3 1 and 3 2 3 2, `ONE_OUT` 3 3 3 1 and 3 2 2 3, `FOUR_VOTERS` 4 2 2 1 or `FORKED` 4 3 2 1, each with one stuck disk.

**Cost.** None in format or protocol. A shard may be led by a stuck node for up to 5 s, in which a full one takes no writes.

**Tests.** `StuckVoterTest.aCommitThatIsOnlyOnItsDiskReachesTheOthers`, which replaces the test that demanded the wait, its two neighbours, and `ModelTest.aStuckVoterMustStand`.
