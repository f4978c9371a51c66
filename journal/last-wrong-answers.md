# The last known wrong answers

## A damaged journal with no other copy

Start-up cuts the journal at the first invalid frame, and counts on other replicas. A cluster of one node has none: a flipped bit
removed acknowledged writes, or left the node unable to form. A torn write must still be cut without a word.

| Option | Outcome |
| --- | --- |
| Refuse if any valid frame follows the gap | A power cut saves a write's sectors in any order, so it would refuse after plain crashes. |
| A frame that marks the start of each commit | Exact but for the last commit. It changes the format, costs every cluster bytes, and does nothing for existing journals. |
| **Refuse if a record behind the gap notes a commit index above what survives** | Chosen. An only voter commits what is on its own disk, so no crash can leave such a record. |

The last write has no later record, so an only voter adds an empty entry within 0.25 s. Still unseen: damage in that last quarter
second, and damage that takes all later records too, such as a truncated or deleted last file. Which shards have one copy is read from
the `catalog` file, so losing that as well hides the damage.

## The stream of a change in a whole feed

A move's stamp is fixed before the catalog commits it, and a whole feed waits at no fence, so a reader can hold a change whose stream is undecided.

| Option | Outcome |
| --- | --- |
| Whole feeds wait at fences, or ask the catalog's leader for each batch | Exact, but it puts the catalog on the data path for a field that no cursor uses. |
| Always leave it out | It breaks scripts that read history, where it is easy to get right. |
| **Give it for a read that ends, if no move is open once that end is fixed** | Chosen. A later move takes a stamp above the giving shards' ends. It costs one look-up. |

## MirrorMaker after retention

I expected a restart to copy idle partitions into Braid again. With its defaults it did not, in three minutes: its connector failed on
`IncrementalAlterConfigs`, and with the stored settings gone too, nothing was copied. With `sync.topic.configs.enabled=false` it does. From Braid
it loses nothing, running or restarted. My first test saw no expiry at all: `earliest` passes over a pending trim, and raising the retention
called that off.

| Option | Outcome |
| --- | --- |
| Refuse its topics | It runs a worker on the source too, so copying from Braid would stop. |
| Write old records of its progress again | It races with MirrorMaker's own writes, and fails under a limit of size. |
| **Refuse the beginning of its progress once some is gone, if Braid is a target** | Chosen. The price: a mirror whose partitions are all busy is stopped too, since nobody knows which keys went. |

The cure is compaction.

## Left as they are

- **A search by time can pass a lone record that runs ahead.** Only an index of each window's highest timestamp finds it without reading the whole partition. That
  is a new stored format. A bound on how far a timestamp may run ahead, like Kafka's hour, would have every search read an hour of records.
- **An offset that 0.3.0 stored beyond the end** has no time, so once the topic has grown past it nothing tells it from a sound one. Until then its consumer
  and the doctor report it, and a consumer that was refused stays refused at that node.
- **Kafka producers on full disks wait.** A plain producer's record was saved twice after one timeout of 30 s. Failing at once would make it retry ten times
  a second, and each try would save again the parts of its batch whose shards have room.
