# A feed with a reused name seemed to hold 10^15 records

**Found by** a review of the promise that offsets are dense.

**How it showed.** Such a feed's records are numbered densely from a multiple of 10<sup>15</sup>, but its beginning was reported as 0. So the end less the beginning was not the number of records.

**Cause.** Offset 0 stands for any feed's beginning, and a seek gave that.

**Fix.** Once the partition has a record, its beginning is that record's offset. Offset 0 is still taken.

**Cost.** One more lookup for such a seek. Kafka's tools still overstate the lag of a group that is at 0.

**Test.** `ResumingTest.offsetsOfAReusedNameAreDenseFromItsBeginningToItsEnd`.
