# A giver's arrival in a lost history released a hand-off

**Found by** the simulation, in seed 11210208 at the time.

**How it showed.** In a group with its own cursors, a taker went on after a forced recovery, past three changes that nobody had processed. The recovery had kept them
from a survivor's uncommitted entries. Only the giver got `CURSOR_UNSAFE`.

**Cause.** The giver had reported its arrival before the recovery, and the taker arrived after it. The coordinator compared only the position of that report.
Groups with checkpoints stop in this case, and a giver that reopens its stream reports nothing until a node has accepted its cursor. A giver that simply kept running was covered by neither.

**Fix.** A report from before the last recovery counts only once its shards have confirmed it (`ArrivalCheck`). Ignoring such reports was simpler, but two streams that
exchange partitions would then wait for each other for ever.

**Cost.** One question to a giver's shards, if a stream waits for it across a recovery.

**Test.** `LostArrivalsTest`.
