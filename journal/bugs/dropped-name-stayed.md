# The name of a dropped feed or token stayed in the catalog

**Found by** a review. It came with [the fix for late requests](late-order-undoes-later.md), and was never released.

**How it showed.** The promise that what is dropped leaves nothing had gained an exception: the names in the last 256 requests.

**Cause.** The catalog keeps each subject's last ticket, and let a subject go only when 256 others had followed.

**Fix.** After 5 to 10 minutes a subject's ticket is folded into the one that stands for all others. That refuses no less than before.

**Cost.** A request that takes over 5 minutes can get `CONFLICT` for a later one about something else.

**Left.** One number stays for a dropped feed, under a hash of its name. Without it [its Kafka offsets](offset-of-a-dropped-feed.md) would name a successor's records.

**Test.** `LeftoversTest.aDroppedFeedsNameLeavesTheCatalog`.
