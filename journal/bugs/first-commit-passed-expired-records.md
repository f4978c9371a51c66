# A new kafka-go group's first commit passed expired records

**Found by** reading the journal for open cases. A group that had yet to commit in a partition was moved past expired records by its client, and nothing was refused.

**Cause.** A commit is checked against the group's last offset, and there was none.

**Fix.** A guarded member's first heartbeats note where it began: at the beginning if its client is seen to read from there, and otherwise at the end that it found. Its first commit is checked against that. Clients of one host can share an id, so the start is too unsure to resume at. It is stored only once it has expired, to give the group's next member the error.

**Cost.** Up to twelve calls for each partition without an offset after such a member joins. As in any kafka-go group, the program can get records from beyond the gap before its commit fails.

**Test.** `KafkaHeadStartTest`: `memberThatHasBegunAtTheBeginningMayNotSkipWithItsFirstCommit` and the two after it.
