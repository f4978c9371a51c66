# Taking a Kafka record as it is

**Problem.** 0.3.0 refused records without a key, replaced timestamps while calling them the producer's, and emptied null
header values. It read batches with Kafka's own classes, where a snappy block of seven bytes could declare 2 GiB and end the
node. Their snappy and zstd also unpack native code into the temporary folder, which fails where that is mounted `noexec`.

## Decoding

| Option | Why not |
| --- | --- |
| Kafka's readers, with a newer snappy-java and a check in front | Each codec and the record reader allocate by their own rules, which a new version may change. Native code still needs a folder that may run it, and data folders are often `noexec` too. |
| **One fixed buffer, pure Java codecs, records read in place** | Chosen. Nothing is allocated by a declared size, so there is no check to forget. |

Nanoseconds of CPU for a record of 200 bytes, in batches of 80, the best of 12 rounds in each of two runs on a busy machine:

| | none | gzip | snappy | lz4 | zstd |
| --- | --- | --- | --- | --- | --- |
| Kafka's readers, native codecs | 76, 112 | 642, 502 | 517, 717 | 322, 282 | 497, 551 |
| In place, pure Java snappy and zstd | 96, 101 | 702, 658 | 474, 470 | 222, 237 | 760, 745 |

Only zstd is clearly slower. The library (aircompressor) refuses zstd windows over 8 MiB, which the highest levels declare
however small the batch. With all output in one buffer the window means nothing, so the decoder lowers it in a copy.

The fuzzer found one fault in its first run, in the part that was still Kafka's: a batch length near 2<sup>31</sup> overflows
in its iterator, and comes out as an `IllegalArgumentException`. The decoder now checks that length itself.

**A split is a reordering.** Kafka limits a batch after compression and Braid before, so Braid refuses some that Kafka takes.
That seemed harmless, as the Java client then splits the batch and sends it again. A test of it passed, and on a busy
machine failed: without idempotence, the next batch was already in flight and was saved first. Such batches pass no intake, so
they may now hold 8 MiB, and beyond that the refusal is one that no client retries.

## Timestamps

| Option | Why not |
| --- | --- |
| Call the time of saving `LogAppendTime`, and tell the producer | Honest and free, but Streams' windows, Flink's watermarks and MirrorMaker's copies all want the event's time. |
| **Keep the producer's**, as a section of the change | Chosen. It costs 7 bytes a record before compression. |

That had two consequences which were not obvious.

- **A retry is no longer the same bytes.** kafkajs takes the time anew when it encodes a retry, and the intake would have
  refused it as a reused sequence number. The checksum leaves timestamps out, which also keeps stored checksums valid.
- **A search by time means something else.** History is indexed by the time of saving. Answering by that would skip records
  whose timestamps run ahead, and return old ones from a replay. The search now reads the records, from somewhat before that
  point. It is exact unless a lone record runs far ahead, and it fails rather than guesses when a replay is too long to read.
  The exact cure is the highest timestamp of each window in the history's index, which needs a new stored format.

## Topic settings

Accepting every setting would let Kafka Streams and Kafka Connect keep their state in topics that retention empties. Refusing
every one stopped MirrorMaker, and any Streams program that repartitions. A setting is now accepted if Braid does what it asks,
or if no client could tell. Two exceptions go by the topic's name, because the request has nothing else to tell the programs
apart: compaction for MirrorMaker's own topics, which it rewrites, and endless retention for repartition topics, whose reader
gets an error if it is late. Both should go when topics can be compacted and have their own retention.

Reporting no settings was itself a wrong answer: Kafka Connect checks that its topics are compacted, and takes silence for a yes.
