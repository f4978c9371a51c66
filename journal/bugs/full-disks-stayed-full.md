# Full disks stayed full, since freeing room needed room

**Found by** an independent test on real nodes.

**How it showed.** On three full disks, dropping the table that had filled them freed nothing. Nor did a shorter retention, if another table kept 100 latest values. A snapshot gave no row.

**Cause.** A file with several tables is rewritten before it goes, and no trim passes a value that has not been flushed. Writes were taken until 512 KiB were left, and flushes obeyed the same test.

**Fix.** A node keeps a file, `reserve`, of twice its largest history file. A rewrite that finds no room, or a flush or its copy in a shard that full disks have stalled, has it deleted for a few seconds. What is missing from it counts as used, so writes never get that room. A threshold alone would fail when another program fills the disk.

**Cost.** Up to about 130 MB a node, and never more than its history plus 2 MB. Writes get `DISK_FULL` that much earlier. A node with one table and no latest values has none. Flushes that need more than the reserve still wait for room.

**Tests.** `ReserveTest`.
