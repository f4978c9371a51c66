# A host that withholds its cores

**Problem.** Where the host withheld CPU, this release had a longer p99 than 0.6.1 in four of six pairs. [`hog.c`](../experiments/tail/hog.c) reproduces that: it takes a share of every core in random bursts of 3 ms.
A thread that is kept from its core looks idle, so the tick stayed at 4 ms where 14 to 20 were better. The tick now also follows the delay of the leaders' commits, and a long tick cuts its rounds into fewer batches.
