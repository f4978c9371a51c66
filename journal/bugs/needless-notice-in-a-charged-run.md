# A reader from the earliest was told of a trim, and lacked nothing (open, not traced)

**Found by** the simulation, with seed 883002 and `--charged`, on an earlier commit. It replays there, and passes on the last one, which proves nothing.

The reader had stream 7 of a feed that was resized many times and had partitions moved, under a retention of 3 s. That fits the README's known issue of needless notices for a stream that has moved, but the cause was not traced.
