# A shift of dates gave another time to changes that had been read

**Found by** a tester. **Open.**

**How it showed.** All clocks were set back by two days under load. Up to 20 changes were delivered with the old time, and later read with the new, also through Kafka. None was lost or misordered.

**Cause.** The catalog's leader closes all shards at a stamp, and then records a shift from that stamp on. Writes wait only a second for that, so later ones are saved and delivered under the old dates.
A node that has not heard of the record dates them so too.

**Why it stays.** A change has no time of its own: each node works it out from the stamp and its copy of the catalog. These were thought through, and none was built:

| Option | Why not |
| --- | --- |
| Hold writes until the outcome is known | A leader whose own clock is behind cannot tell that from a shift under way, so its writes would need the catalog. A node that has not heard would still give the old time. |
| Begin the shift a little above the closed stamp | The changes in between would keep the old time for good. A start at the time when they were really saved would then skip them, which is worse. |
| Put the lead in each shard's log, and in every page | Exact, but it changes the formats of the log, of history and of pages. |

**Test.** `KnownIssuesTest.aChangeKeepsItsTimeThoughTheShiftOfDatesIsSlow`.
