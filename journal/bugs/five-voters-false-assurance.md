# The preview of a recovery promised no loss where two of five voters survived

Found by a tester.

**How it showed.** A node died while a cluster grew, so two shards stayed at five voters. Three of them acknowledged writes and were
lost. The preview said that the two survivors agreed and nothing acknowledged would be lost, and 69 of 140 writes were.

**Cause.** Any second voter with a log counted as proof, which holds only for three voters. A move has up to six.

**Fix.** `RecoveryPlanner` names a second survivor only if the missing nodes are no majority of the best log's voters. Of four voters or
more they must be fewer than half, since a leader may have taken out a survivor with one entry that it never saw.

**Cost.** None.

**Test.** `TwoHistoriesTest.twoSurvivorsOfFiveVotersGiveNoAssurance`.
