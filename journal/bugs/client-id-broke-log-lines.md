# A Kafka client could write lines of its own into a node's log

**Found by** a tester.

**How it showed.** A client without a token had a line end in its `client.id`. The complaint about its login had it too.

**Cause.** Complaints quoted a client's names as they came.

**Fix.** Control characters become `?`, and a complaint ends after 2,000 characters.

**Cost.** None.

**Test.** `KafkaSecurityTest.aRefusedHandshakeIsLoggedInOneLine`.
