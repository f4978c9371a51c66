# Each change has one time

The ceilings and the catalog's decision have since been replaced: [each shard dates its own changes](shard-dates.md).

**Problem.** When all clocks go back, the catalog records that stamps above a boundary lead the clocks. The boundary was picked first and recorded later, and nodes heard of it later still.
A change in between was read with two times. The simulation excused that: any dating that a node had used would do.

| Option | Why not, or why |
| --- | --- |
| No shifts: times stand still until the clocks catch up | One leap of a year misdates a year of changes. |
| Store each block's lead with it | The lasting cure for reads. It changes blocks, windows and pages on the hot path, and starts by time would need the shifts anyway. |
| Put the boundary an hour ahead, record it, then move the shards past it | The first plan. Clocks that leap forward again carry a shard past any margin before the record is made, so the answer would depend on a clock. |
| Block writes until the shift is decided | A catalog that fails just then would stop all writes. |
| A node that lacks a shift refreshes its catalog first | Reads would wait for the catalog. |
| **A ceiling in each shard's log, and shifts that travel with the changes** | Chosen. |

**How it works.** Every shard commits the boundary as a ceiling. Below it writes go on, and stamps stand still. Only then does the catalog decide, in the term in which it began. Each leader lifts its
own ceiling with an entry that holds the outcome, so every replica has the shift before any stamp above it. Replicas send it to mergers, and pages carry it to relays and clients. It costs a byte in each
message to a merger. Nodes now keep the dates decoded, where each acknowledgement used to look them up in the catalog.

**Cost.** If the catalog fails after some shards have lifted their ceilings and before others have heard, a stream over both kinds waits for it.

**Starts by time.** A shift used to hold two numbers on where changes were, found by searching the logs. That failed once retention had removed a change of the leap, and could not describe "changes, a year of
nothing, changes". Each shard now keeps 16 gaps between its changes, the widest for their age. The gaps that all shards share are recorded after the shift, since changes are saved until then.
One rule replaced three: a start passes a shift if no change before it is dated between the start and now. The two numbers of old shifts are read as gaps.

A Kafka search for a future time was to answer "none" always. With clocks that are a day *behind*, that would pass over expired records in silence. It does so only inside a recorded gap.

**Found on the way.** A reader dated all its pages by the shifts of the last that had come, which may be from a node that knows fewer. Each page now keeps its own.

**Checks.** Random runs made about one shift in eight, so a new fault swings all clocks. With that fault in every run, the old code failed 9 of 60.
It also found a bug in the first version of the new code, in 3 of 400 runs. A lead that was worked out during another leap was negative, and an overflow then carried stamps to the end of their range.
The lead is now checked where it is worked out. In 600 more runs, with 1,109 shifts, no check of times failed.

## When a recovery of the catalog loses a shift

**Problem.** The catalog is recovered by force from a node that missed a shift. Other shards return whole and took its dates, so their changes got a second time. A review of the manual's limits found that.

Four simulated cases had five changes under the lost shift. In the last three, a recovered shard also saved three changes before the others returned. The table counts the changes with a second time.

| Rule | No new changes | Clocks still a day back | Clocks a day ahead again | Clocks went back by only 40 s |
| --- | --- | --- | --- | --- |
| The catalog wins, as before | 5 | 5 | 5 | 5 |
| The shift wins, a change of one line | 0 | 0 | 3 | 3 |
| **Each shard keeps what it saved under** | 0 | 0 | 0 | 0 |

The one line passed the test of the known issue, and only moved the harm. In the last column, the recovered shard's stamps lay between those of the whole one. So the catalog cannot take the shift back up to a barrier either.
A shift could wait until every node knows it, since any node's copy may survive. Then one dead node would leave times standing still. Neither of these two was built.

**How it works.** A shard that takes a catalog's shifts keeps those that it gives up, for its stamps up to that entry. Mergers get the whole note. Each page carries the shifts by which it was made, with the exceptions of its
shards, so it does not matter what a relay believes, or a node that sends the page later. Acknowledgements go by the note too. Shards already refuse a merger that has not heard of the recovery.

Starts by time still go by the catalog, which looks for such a change at too low a stamp. That gives too much, unless a gap lets the start pass the next shift. So the shard reports no gap there.

**Cost.** Without a shift, no message grows: the flag shares the byte for a hand-off. After one, a page with changes has the shifts twice, since cursors are still dated by the list beside it, and a merger compares each shard's note for each page. Neither was timed.

**Wrong guesses.** Dates for each shard looked like a change to every frontend, but changes are dated in only two places. And a leader with an older catalog than the note's was to leave the note alone. A cluster that goes back to an older catalog might then never lift a ceiling.

**Checks.** Without the exceptions, all five cases of `OneTimeTest` for this fail. Without the rule for gaps, one does. The scenario passed with 60 other timings, and 600 fresh random runs passed. Those show only that nothing else broke: no disaster of theirs aims at losing a shift.
