# No alert for held shards, an alarm that stayed, and a variable as a zone

**Found by** an independent test of upgrades and monitoring (upgrade/06, 03 and 08).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With all shards held, every metric was that of a healthy cluster. | The summary counted only leaderless shards. | `braid_cluster_unavailable` is status's own `available`, with a critical alert that also fires if nobody reports it. A held replica does not count as serving. | `RestoreTest.assertHeldAndRelease` |
| After the retention was raised, a group still "expired in 14 s". | The age of any last trim passed for the retention. | Only a trim for the size counts, under a limit that is still set and that this process has not seen raised since. | `DoctorTest.aRaisedRetentionEndsTheAlarmThoughHistoryHasBeenTrimmed` |
| `zone = ${ZONE}` in a file became the zone. | Only the environment and flags were checked. | One check for all three sources. | `TypedValuesTest` |

The scripts were seen to fail before. These three tests were written with the fixes, and not run without them. **Cost:** none.
