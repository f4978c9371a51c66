# A record that a recovery kept got a higher offset than its acknowledgement named (fixed in part)

**Found by** a reading of the manual (DC14).

**How it showed.** A follower had a pinned record, and had not heard that it was committed. It was the only survivor. The record was then read beyond the gap.

**Cause.** With one survivor the safe point was its last known commit.

**Fix.** A running follower's log is safe to its end, if that is of the term in which it still is. The leader of that term has the same entries, and votes for no shorter log. Once it has restarted it is not trusted, so that an election takes the survivor's vote,
and the survivor can be marked absent only by a later entry. So no other history has other entries in their place. The rule is not used while the members change, or if the other voters are a majority without that leader (`HostedReplica.hasSureEnd`).
A second reader has checked this argument against the rules of elections.

**Cost.** A field in a replica's status. The rule rests on [the one for returning replicas](../../docs/replication.md), and must change with it.

**Test.** `PinnedTablesTest.aRecordThatARecoveryKeepsIsReadAtItsAcknowledgedOffset`, which was expected to fail.

**Left.** A survivor that has restarted does not know whether it led, or whether its disk is old and it has since voted for a log without that record. Then a consumer may have read another record at that offset, and must be refused. The disk is the same in both runs.
`aKeptRecordKeepsItsOffsetThoughTheSurvivorHasRestarted` is expected to fail.
