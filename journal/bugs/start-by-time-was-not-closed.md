# The cursor of a start by time or age skipped later changes

**Found by** independent tests with one wrong clock on real nodes.

**How it showed.** With one leader 30 s behind, the cursors of a start one second back skipped 93 of 240 changes that were written afterwards.
Through a node 8 h ahead, `from=5m` gave nothing, and its cursor skipped all for 8 h. New groups and seeks stored such cursors.

**Cause.** The client made a position of a time and asked no shard. An age counted back from the raw clock of the frontend or the command line.

**Fix.** `Locator` finds these starts, as it does `latest`. It takes the present from the median of its own clock and its neighbours'. For a time that has passed it
closes the shards, and gives the earlier of that time and their end. A time is in the future only if the median has not reached it. A node that reads no second clock,
or doubts those that have reached the time, refuses a start beyond the end with `UNAVAILABLE`.

| Option | Why not |
| --- | --- |
| Close the shards at the time asked for | A wrong clock would get into stamps. |
| Always take the earlier of the time and the end | It needs no clock, but a start in the future would begin at once. |
| Let the reader's clock say what has passed | For HTTP that is the node's clock. |

**Cost.** Such a start takes three more round trips and up to two entries in each shard. Like `latest`, it waits while one of its shards has no majority.

**Tests.** `OneWrongClockTest`. Random runs check that no write which is sent after a start in the past falls below it.

**What is left.** A start goes by the changes' times. So it passes over what a slow leader had dated too early before the request, or before a future time has come. That is [a limit](../shard-dates.md#a-slow-leader-stays-a-limit).
The library of 0.6.0 works out its starts itself, and needs upgrading.
