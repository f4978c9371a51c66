# Nothing told of a node that refused all its clients

**Found by** an independent test on real processes.

**How it showed.** A node was cut from another replica set. Status was healthy, and the doctor found nothing.

**Cause.** A node's report said only whether it reaches the voters of its own shards.

**Fix.** It also says whether it sends clients away.

**Cost.** One field, from cluster version 9.

**Test.** `DoctorTest.aNodeThatSendsItsClientsAwayIsNamed`.
