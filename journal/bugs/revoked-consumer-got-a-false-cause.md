# A revoked Kafka consumer was sometimes told that it lacked a right on its topic

**Found by** `KafkaSecurityTest.revokingEndsAConsumer`, which failed now and then.

**Cause.** The frontend watches a token on one link and uses it on others. If one of those heard of the revocation first, the request in hand was answered with
`TOPIC_AUTHORIZATION_FAILED`, which is final.

**Fix.** Such a request gets a retriable error. The watching link then closes the connection, and the next login names the revocation. Nothing is served in between.

**Cost.** None.

**Test.** `FrontendTokenTest.aRevokedConsumerLearnsTheTrueCauseWhicheverLinkHearsFirst` holds the watching link back.
