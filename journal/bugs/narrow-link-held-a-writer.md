# A writer waited 5 s when a leader's link was narrowed

**Found by** the audit's `slow`, in its only full run on 6a36beff. It is **open**.

**How it showed.** A leader's link was narrowed to 4 Mbit/s. Its shards had a new leader after 2 s, but some writes of one library writer were acknowledged only after 5 s. That broke 54 of 13,651 checks of the 3 s limit.
Nothing was lost. Two testers and another scenario shared the machine, whose load was over 40 on 32 cores.

**Cause.** Not found, and no fix was tried. One lead: a writer that leaves a silent proxy waits twice as long at the next.

**Test.** The audit's `slow`, outside CI.
