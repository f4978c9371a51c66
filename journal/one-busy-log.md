# One log on many cores

## The problem

A round costs least with one log. But twelve logs had hidden what each does in turn. With one, at Tidewell's load:

| Seen | Cause |
| --- | --- |
| Encoding took 1.3 to 1.9 ms of each change's wait, and two thirds of its CPU time was zstd. | Every block passed the 40 KiB from which a leader compressed. Relays then expanded it, and packed it again with LZ4. |
| `capacity.json` reached about 1,100,000 writes a second, on five server cores. | An entry of 1 MiB took 4.7 ms to encode, and the next waited for it. |

## Compression

| Option | Outcome |
| --- | --- |
| LZ4 at the leader, and zstd when history is sealed | Not built. It would halve the journal's bytes. But history must expand it again, and a stream of two tables gets two small pieces where a page has one. |
| Never at the leader | Not built. At 3,000,000 a second, [even LZ4 was too much](codec.md) for the disk. |
| **By the leader's rate** | Chosen. Below 48 MiB a second blocks stay raw, and a page gets LZ4 once where it is merged. A full entry is compressed at any rate. |

With one log and a tick of 3 ms, encoding fell from 1.5 ms of the wait to 0.5, in single runs. The rate was first an average over a second, and the journal then became history too late
for five of its tests. It is now a leaky bucket.

Raw blocks make the journal and the links between replicas carry about three times the bytes of zstd's. History is zstd as before, but each replica makes its own.
Having one replica compress for all was not tried.

## Encoding

**Wrong guess.** Spreading one entry's checks and pieces over the cores was to be enough, since the rest is about a tenth of the work. The 1,100,000 a second above were measured with that in place.

So up to eight entries of a shard are now encoded at once. Each is drafted as if those before it will be proposed whole. If one is not, because a batch was invalid or the lead was lost,
the batches of the later ones are gathered again. A writer of invalid batches can thus take a shard back to one entry at a time.

One log then took 1,800,000 a second on 27879dc0, where all figures above were measured.

## The port

27879dc0 lowered the 48 MiB a second for nodes with under ten cores, so that small nodes compressed Tidewell at the leader. That cost 0.6 ms of the median and 2.6 of the p99, and was left out.
With one log and a tick of 3 ms, [switches](../experiments/tick/README.md) that took turns gave p50 / p99 of 9.8 / 20.2 ms with raw blocks, and 14.0 / 23.3 with zstd, on 4.7 and 4.8 cores.
With the default twelve shards, Tidewell's blocks are too small for zstd at any tick below 15 ms (computed), so they gain nothing.

Two things were new since 27879dc0. A draft can be refused for its date, and its successors are then gathered again too. And a `BatchValidator` has state, so each thread gets its own.
The highest rate of one log was not measured again.

**Wrong guess:** that raw blocks cost nothing below 48 MiB a second. Each replica compresses them for its own history. Six nodes on 16 cores at 600,000 writes a second took 6.6 cores, against 5.7 for 0.6.1 at the same moment,
and [fell further behind after a fault](measured-tick.md#beside-061). So from a tick of 8 ms, which shows that cores are scarce, large blocks are compressed as before.
