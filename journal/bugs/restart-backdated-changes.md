# After a restart, changes were dated before the outage

**Found by** the audit's `restore`, on a busy machine.

**How it showed.** Readers got a Kafka write after the restart that follows the copy. It was dated before the copy, and the restore lost it. The readers were told, but the checker
rightly excuses no loss of that date. No restore is needed: in 2 of 10 restarts of three nodes, HTTP writes were dated 5 s before they were sent. A start by time within the outage skips such changes.

**Cause.** A node that starts believes its clock only once it has read a neighbour's. It asks when it first hears one, which was taken to be early enough. But the question fails if its own link to
that neighbour is doubted or has just been refused, and the next came 500 ms later. A leader that was elected meanwhile had no time at all, and gave each entry the stamp after the last.
A reading that took seconds, as in a pause, also put the time back by as much.

**Fix.** Until the first reading, a leader refuses changes with `UNAVAILABLE`, also those that it fetches from Kafka intakes, and asks again every 20 ms. A reading bears the
node's clock out if the two agree at any moment of its trip.

**Cost.** The first writes after a start may wait for one more round trip. A clock that is ahead by less than a reading's trip is believed.

A node whose neighbours had all fallen silent before the first reading did not wait at first, and [dated changes as wrongly](silent-neighbours-backdated-changes.md).
Entries without changes still do not wait. They give no change its time.

**Test.** `RestartTimesTest`.
