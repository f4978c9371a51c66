# Static members that had stopped kept their group from changing its protocol

**Found by** an independent test. The first member of the other protocol got a fatal error for as long as the old session lasted.

**Cause.** A static member does not leave when it closes.

**Fix.** If only static members of the other protocol are left, a joiner drops those that have stepped away and its own classic predecessor, and is told to try again while others remain.

**Cost.** A joiner waits, with no error, while static members of the other protocol still run.

**Test.** `ConsumerProtocolTest.aStaticMemberThatWasClosedComesBackWithTheOtherProtocol`.
