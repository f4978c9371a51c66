# A trace of stages that no message carries

## The problem

The last redesign for speed missed its aim because nobody had traced where the wait went. A throwaway trace then logged sampled writes
to files, and needed a field in each page and a script to join them.

## Options

| Option | Why not |
| --- | --- |
| Times inside sampled batches and pages | Pages are encoded once for all readers and blocks are stored, so it would touch both formats. |
| Each stage times itself | It misses the hops and the queues before a loop, and the stages do not add up to the wait. |
| **Every process samples the same rounds, by a hash of their stamp** | Chosen. A hook is one line, and sums join across processes. |

The first two were reasoned about, not built. The price of the third is that a round counts as the mean of its changes, so a stage's p99 hides
the spread within a round. A page counts for its first change's round. The trace's own cost was not timed alone.

## Its first table

Tidewell on three nodes before any speed work, on a shared machine. The wait was 14.0 ms at the median and 21.6 at the p99, and the means add up to 14.25.

| ms | arrived | gathered | encoded | applied | merged | sent | delivered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean | 7.92 | 0.31 | 0.41 | 2.24 | 0.45 | 1.07 | 1.85 |
| p99 | 10.74 | 0.56 | 0.86 | 3.01 | 0.75 | 2.20 | 5.67 |
