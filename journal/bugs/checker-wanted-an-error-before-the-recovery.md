# The checker wanted `CURSOR_UNSAFE` before the recovery

**Found by** the simulation (seed 63010531 at 700e309b): "A reader of lost changes was not told".

**Cause.** The checker was wrong. A stream had read changes of a shard, and then given the shard away. The shard's majority died (moment 2664 of the history), a read until now opened (2724) and finished (3367),
and only then was the recovery answered (3510). The checker assumed that no read can finish between the deaths and the recovery, but this one needed only healthy shards.

**Fix.** A read until now is excused if its stream ends on none of the recovered shards, and it opened before any recovery was answered. It must still get no write that was sent after one.

**Test.** The seed passed with the change. It has no test of its own.
