# A static librdkafka member was fenced after an outage, with no rival

**Found by** a tester (t4clients/01): 3 of 6 consumers ended after one node was paused for longer than their session. 0.6.0 does the same.

**Cause.** At its own session timeout librdkafka forgets its member id, and commits with an empty one. The coordinator took any other id of the instance for a rival's.

**Fix.** Only an id that was once admitted can be fenced. An empty one is unknown, so the consumer joins again.

**Cost.** None.

**Test.** `KafkaMembersTest.norIsOneThatHasForgottenItsId`. In the tester's script all six went on (one run).
