# A recovery from two agreeing survivors stopped no group, and revived a token

**Found by** an independent test of the operator's tools.

**Cause.** Their agreement passed for proof that nothing was lost. But one may be an old disk, which nobody can notice.

**Fix.** Every forced recovery counts as a possible loss. Records of 0.6.0 keep their meaning.

**Cost.** After a power cut from which one node never returns, groups must be resumed and tokens accepted, though nothing was lost.

**Test.** `TwoLostDisksTest.twoSurvivorsThatAgreeRuleOutNoLoss`.

Each of the two scripts (that for tokens with the new step of allowing the plan) passed three times, and its control once.
