# Kafka's tools could not show or manage another owner's group, whatever the token

**Found by** an independent test. A token with a right on `*` could list a team's group, and was refused all else.

**Cause.** Every request opened the group as a member would.

**Fix.** For a token with such a right, the frontend reads the group in its own name. It opens the owner's group only to describe it, or for an admin to delete it or change its offsets from outside, and admits nobody by that.

**Cost.** None.

**Test.** `KafkaSecurityTest.aRightOnAllNamesShowsAnotherOwnersGroupAndAnAdminManagesItButNeitherJoins`.
