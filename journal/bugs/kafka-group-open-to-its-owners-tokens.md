# A Kafka group was open to tokens without a right on its topics

**Found by** reviews of the manual, the journal and the code.

**How it showed.** By reading: any token of the owner that could read anything could join, rewrite or drop the group. `OffsetDelete` checked no topic. A group from before security stayed open to every reader of its feeds.

**Cause.** The frontend stores a whole group with the token that first used it, so the coordinator could not ask for rights on topics.

**Fix.** Using a Kafka group needs one of its topics, and seeking or dropping it all. An offset changes only for a token that may read its topic. The frontend checks that, and stores a group in its own name if the first token lacks a topic. It lets a token use a group in memory only once the cluster has let it read that group. A group without an owner goes to the first that changes it, unless that is an admin of the cluster.

**Cost.** Tokens with no topic in common cannot share a group. Two owners cannot go on sharing a group from before security.

**Test.** Three cases of `HiddenFeedsTest`, and `KafkaSecurityTest.tokensWithDifferentTopicsShareAGroupAndDeleteOnlyTheirOwnOffsets` with stock clients. The first three fail with the checks switched off.

**Left.** A token that may use a group can see its other topics' names and offsets in its record.

**A regression.** The first fix also counted topics that the group had only been assigned. An independent test found that one subscription to a write-only topic then kept a token from dropping its own group. Only offsets and present members count now.
