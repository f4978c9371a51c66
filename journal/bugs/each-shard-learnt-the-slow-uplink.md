# A burst on a slow uplink saved nothing for 13 s

**Found by** an independent test on real processes.

**How it showed.** A writer with 8 Mbit/s wrote twenty values of 1 MB. Nothing was saved for 13 s, and on 15 nodes for 24.

**Cause.** Each session learnt by itself that a copy needs more than half a second, so the first copy to every shard was late. A full window also let one more batch through every half second, whatever was still unsent.

**Fix.** The way keeps how long uploads have lately taken, for all its sessions, and lets nothing more through while its link is backed up.

**Cost.** None. The first copies are still late: the script now saves nothing for 8 s, and sends 26 MB for 20.

**Test.** `UploadsTest` took 43 s for 16 s on the wire, and now takes 20.
