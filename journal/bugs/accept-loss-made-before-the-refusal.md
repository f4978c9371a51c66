# An `accept-loss` from before the damage gave up acknowledged writes

**Found by** a tester, by reading (t4ops). On a real node: the file was made while it ran, a bit of its journal was flipped, and the next start cut the journal without any refusal.
On a sound node a stray file also made the next start count as a restore, which held its shards.

**Cause.** A start did not ask whether the file answered a refusal.

**Fix.** A refusal leaves an empty file `loss-refused-*`, whose name says whether whole shards would go, and which. A consent counts only beside the file for the present loss.
A refusal that is new removes older consents and says so. A start without damage removes both kinds of file.

**Cost.** One more start if the consent is made first, if the refusal was 0.6.0's, or if the disk had no room for an empty file.

**Left.** Further damage between the refusal and the consent is covered, unless it takes a whole shard.

**Test.** `SoleCopyTest.aConsentFromBeforeTheRefusalIsNoneHoweverOftenTheNodeIsStarted` and the three after it failed without the fix.
The older tests of a consent now let the node refuse first, as the manual has it.

**Still open.** What is left was reproduced in the simulation: a refusal for the last write, a consent, and then damage to the first write, after which the node starts.
`SoleCopyTest.norOneThatAnswersTheRefusalOfLessDamageToTheSameShards` is expected to fail. No fix was tried. The refusal's file could name where the journal ends.
