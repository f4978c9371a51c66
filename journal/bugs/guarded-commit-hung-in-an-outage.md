# A guarded consumer could not commit in an outage

**Found by** an independent test (kafka/05).

**How it showed.** kafka-python with its own `client_id` hung in `commit()`, and so left its healthy partitions unread.

**Cause.** Only a leader could say that the offset to be replaced had not expired.

**Fix.** The node that served the member [vouches](../commits-in-an-outage.md) that it was sent every record from that offset on.

**Cost.** See that entry.

**Tests.** `KafkaStartsTest`: `memberCommitsWhatItHasFetchedThoughNoReplicaIsLeft` and `guardedMemberThatHasAskedForTheBeginningSinceMustWait`. kafka/05 passed three times, and its control once.

**Left.** A member that has lost its connection since its last commit still waits.
