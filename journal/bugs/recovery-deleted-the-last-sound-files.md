# After a forced recovery, returning nodes deleted the last sound copies of a file

**Found by** a review, and reproduced by an independent test.

**How it showed.** The survivor had a flipped bit that nobody had read. Both other nodes returned and discarded their replicas. None of 8,000 changes could be read from `earliest`, and the shard stayed on one disk.

**Cause.** A replica went unless damage was *known*, and the copy that finds damage came afterwards. Where it was known, the kept replica could not mend it.

**Fix.** A left-out replica first offers its files to the present history (`Offers`). If only one node has that, the node reads all its history. Repairs take
from the offered files the windows that both logs share. The replica goes once nothing is damaged.

**Cost.** The shard stays on one disk for as long as that reading takes, which is not paced.

**Test.** `ConsentTest.aLeftOutReplicaMendsTheSurvivorsHistoryBeforeItGoes`, for a flipped bit and a missing file, with equal logs and with longer ones.

**Left.** A longer log's last shared window is not always known to end where the survivor's does. It then mends nothing, and the replica is kept until the damage is trimmed.
