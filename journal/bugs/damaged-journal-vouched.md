# An empty disk and a damaged one elected a leader, and lost writes in silence

**Found by** an independent test of the operator's tools. Forty acknowledged changes were gone, and their Kafka offsets were given out again.

**Cause.** A cut journal voted as after a torn write, and the start erased the evidence.

**Fix.** Every commit now writes `journal.end`, without a sync. A journal that ends before that mark, or has later segments, makes its replicas blank, and the mark remembers it until they have saved that. `recover` counts two blank voters as stuck.
After a power cut the mark can be as old as the kernel's last write-back, so damage to later records of the last segment still passes for a torn write.

**Cost.** One unsynced write of 20 bytes for each commit, not timed. Two damaged journals need an operator, even if the third has everything.

**Test.** `TwoLostDisksTest`.

The script passed three times, and its control once.
