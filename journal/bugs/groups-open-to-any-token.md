# A token with no right on a feed could see, seize or take the name of a group

**Found by.** A tester for groups with no owner and for Kafka, and a review for the rest.

**How it showed.** A token that could only write one table showed a group from before security, threw out its worker, and
committed for it. A token that could read nothing made a lasting Kafka group, which locked the real team out of its name.

**Cause.** Six requests passed the node's guard with any token, since "the coordinator checks". The coordinator was told only the
token's owner. A second guard closed the gap for two of Kafka's requests, and never looked at a group that was being made.

**Fix.** The coordinator gets the token. `Permit` decides for every request, on arrival and again at the edit: the owner, the right to
read the group's feeds, and for a new Kafka group the right to read one that it names. The node's guard refuses a token that may read
nothing. Lists leave out feeds that the token may not see.

**Cost.** A token's rights travel with each request about a group. An owner's token with no right on a native group's feed can no
longer show or drop it. A group with no owner stays open to every token that may read all its feeds, as it must for its own team.

**Test.** `HiddenFeedsTest`, which also sends every kind of request with a token that has no rights.
