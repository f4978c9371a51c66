# A move was decided twice, and a group skipped changes

**Found by** the simulation, when the founding command shifted every seed. A team with a lag of 0 lacked two changes of one partition. Its streams had seen the
hand-off of one layout at two different stamps: the giver at the earlier, and the taker at the later.

**Cause.** The catalog's leader makes one change at a time, from its copy, and began the next once the last was answered. A leader that begins to hand over answers its
pending change with `NOT_LEADER`, though that is in its log. The handover failed, and the node led on in the same term. It then settled the proposal again from a copy that still had it
open, and both entries committed. Any two changes of the catalog could overlap so. My first guesses were the group's hand-offs and their cached index.

**Fix.** After a change that is not known to be applied, `Editor` commits an empty entry before it reads the copy.

**Test.** `EditorTest` counts in the catalog through a failed handover. Without the fix both changes count to 1.
