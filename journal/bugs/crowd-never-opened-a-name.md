# Two dozen programs kept each other from opening a name

**Found by** the simulation, with seed 1150646, `--moves` and `--charged`, in `RivalWriters`.

**How it showed.** After the faults had ended, no program got the writer's name for a minute. Each was told that others kept opening it.

**Cause.** An opening claims the home shard and then all others. On slow nodes a later bid overtook it in one of those, and the loser bid again at once. Rivals waited only while a name's life was being settled.

**Fix.** Once bids have kept coming too late at the home shard for 10 s, each one that wins there has a second to itself. Giving turns after eight late bids was tried first, and made a crowd of 30 on healthy nodes take 30 s where it had taken 7.

**Cost.** In such a contest, one program a second gets the name.

**Test.** `CrowdedNameTest`.
