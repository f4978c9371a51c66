# A trace of stages that no message carries

## The problem

Two redesigns for speed missed their aims because nobody had traced where the wait went. On separate servers nothing shortened the p99, and nobody knew why.

## Options

| Option | Verdict |
| --- | --- |
| Times inside sampled batches and pages | Not built. Pages are encoded once for all readers and blocks are stored, so it would touch both formats. |
| Each stage times itself | Not built. It misses the hops and the queues before a loop, and the stages do not add up to the wait. |
| Every process samples the same milliseconds by a hash of their stamps, and sums each stage's times by its wall clock | Built in `27879dc0`. A round counted as the mean of its changes, which hid the one slow node. Across machines two stages had means of -20 and -7 ms. |
| **The same sample, with one mark for each entry and page, and single deliveries followed back through the marks** | Taken. |

A mark has the node's monotonic clock. The benchmark takes the marks every two seconds in six round trips, and translates them by the quickest. So no wall clock matters,
and a stall while it asks spoils only two seconds of one node. A mark that still seems to come after the next one is moved back to it, so the stages always add up to the wait.

Nodes mark nothing unless asked, and stop ten seconds after the last question. That left no use for the metric `braid_stage_seconds` of the earlier design, which was not ported.

## What it cannot tell

- A proxy learns a batch's stamp only from the answer. So it remembers when each batch came, and marks it afterwards.
- A reader does not say which relay served it. Where several send a stream, the last that sent the page in time is taken, which moves some of the last stage into the two before it.
- An entry passes a stage with the last of its batches. An early batch's wait for the others counts as the first stage.
- The collector reports its pauses in whole milliseconds, just after their end.

The trace's own cost was not timed alone. [Where the time goes](where-the-time-goes.md) has its first tables.
