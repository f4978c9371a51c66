# Under a limit of size, a new Kafka group was started behind kept records

**Found by** a tester, in the fix for Kafka's `earliest`.

**How it showed.** A group with `auto.offset.reset=earliest` got none of 91 kept changes, no error, and a lag of 0.

**Cause.** If no record followed the highest trim, the partition counted as having no older records. Its end was then stored as the group's start.

**Fix.** Changes that lie among trimmed ones count as older records. The consumer's own setting then decides, and `earliest` gets the error.

**Cost.** A group that resumes in such a partition without a commit gets the error too.

**Test.** `KafkaStartsTest.groupIsNotStartedBehindKeptRecordsThatALimitOfSizeHasCutOff`.
Without the fix it fails: the group is given offset 0.
