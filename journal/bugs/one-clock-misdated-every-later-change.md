# One clock that was ahead for two seconds misdated every later change

**Found by** two testers.

**How it showed.** One node's clock went a year ahead and back, or the node was started once with a wrong clock. From then on all
changes of all shards were dated a year ahead. A start by time gave every change since the leap, and after a trim `CURSOR_EXPIRED`.

**Cause.** A leader put its own clock into stamps unchecked. Stamps never fall, and mergers carry the highest to every shard.

**Fix.** `StampClock` believes the node's clock only as far as its neighbours' clocks bear it out: any one after a start, and all that are
alive after a leap, so that two clocks that leap together are not believed either. Until then the time runs on by the monotonic
clock from the last that was confirmed. Requiring all at a start too would let one clock that is behind freeze every time.

**Cost.** One exchange with each neighbour at a start, and two a second while a clock is doubted. For one round trip after a step that
all clocks make, changes still get the time from before it. There are two new messages.

**Left.** A cluster of one node has no witness, and believes its clock. So does a node that starts with a clock that is ahead beside
another such clock, and so do all if every clock leaps. Refusing those would misdate changes after a true step, such as a
resumed machine's, and a start by time would then skip them. [Dates follow such clocks back](all-clocks-misdated-later-changes.md).

**Test.** `WrongClocksTest`. Tests that needed stamps from the future now set all of a shard's clocks.
