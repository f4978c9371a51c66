# A table that was made again after a recovery took the lost one's Kafka offsets

**Found by** a review of what a recovered catalog can lose. An offset of the lost table, kept outside a group, named a record of the new one, and its consumer would skip all before it.

**Cause.** A name's eras are counted when its feed is dropped. A feed that the catalog has lost was never dropped.

**Fix.** After a recovery of the catalog, every new table or feed begins in an era above those that a lost one can have had: one more for each record up to that recovery.

**Cost.** The offsets of such topics begin at a multiple of 10<sup>15</sup>. Offset 0 still means the beginning.

**Test.** `LostFactsTest.aTableWithTheNameOfALostOneRefusesItsOffsets`.
