# Each change has one time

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
