# With acks=0, one refused record took all writes behind it

**Found by** a review, as the first case of [an older entry](producer-without-acks-loses-records.md).

**How it showed.** None of 1,000 small records behind one of 1.5 MB was saved.

**Cause.** The refusal closed the connection, as Kafka does. No client tells its program of that.

**Fix.** A refusal that concerns only its batch leaves the connection open. The node logs and counts it, and the doctor warns.

**Cost.** The client's own log no longer shows a closed connection.

**Test.** `PlainProducersTest.withoutAcksTheWritesBehindARefusedOneAreSaved`.

**A missing topic** still closed the connection, and so did any doubt about a batch. That also withdrew the earlier writes that were under way. Now no refusal closes it, unless the node sends its clients away.
Such a producer learns of a lost topic only at its next request for metadata. The test is `soAreThoseAroundOneForAMissingTopic`.

**What is left.** What a client's kernel drops at its exit never reaches a node.
