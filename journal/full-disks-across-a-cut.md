# Full disks across a cut link take only the file that must go

**Problem.** Three disks were full, a size limit had room for all files but one, and one link was cut. In 4 of 9 simulated arrangements two files went. One replica's wish is enough for a trim, so
nodes that count the unfinished files differently each get their own. [The earlier fixes](bugs/size-limit-left-disks-full.md) had made them count alike only while all heard each other.

**The invariant came first.** `FullDisksAcrossACutTest` draws the files' sizes, which disks lack which writes, the link, and the moment of the cut. Exactly one file must be gone once the link is back.

| Option | Result |
| --- | --- |
| A trim needs a majority of wishes | An earlier trial freed nothing with one node down. |
| A node makes no choice while another replica hears a node that it does not | An earlier trial passed the nine arrangements. Not taken: where nodes have different shards, only the full node may be over its limit, and it would then trim nothing for as long as the link is cut. |
| Ask a replica that is out of reach through the others | Alone it changed nothing: the same 4 of 9 failed. The guess that the nodes ranked the files differently from the start was wrong for these. |
| Also count a file as gone once any replica has trimmed it | All nine passed, and 58 of 60 drawn runs. Without the detour, 56 of 60. |
| Also choose no file by answers from before it ended | 100 of 100 drawn runs passed. **Chosen.** |

So there were three causes.

1. A node that was cut from a shard's leader did not hear of its trim. The others now reported no bytes of that file, so the node went by its own smaller part, found another file larger, and asked for that too.
2. If only one disk had a whole file, a node that was cut from that disk ranked the files differently.
3. A trim made the room with which another shard could end its file. A node saw that ending at once, but went by answers that were a second old and lacked the trim.

**Cost.** A full node waits one more round after a file ends. Across a cut it sends one more small request for each unfinished file and second.

**A wait that stays.** The first form of the test also asked for room during the cut, and both the old code and the new failed that in some runs. The one follower that the leader of the largest file still reaches is then full and behind,
so it takes no entry, and the file cannot be ended. Nothing is lost, and the trim follows when the link is back.
