# Typed values, and the caveats in the docs

## Durations, sizes, times and paths

The parser lower-cased its input, so `retention = 1M` was a minute and `500Gb` was bytes. Options, the configuration file and
HTTP queries already shared it; ages had a second pattern in front of it. Workload files have plain numbers whose unit is in
the field's name, and refuse text, so they needed nothing.

The rule is that a spelling with one meaning is taken (`7 days`, `1.5h`, `24H`, PostgreSQL's `+01`), and one with two is
refused with both (`1M`, `500G`, `1.000h`, a bare number as a time).

`data = ~/d` could have been expanded. But a node that has run with that line has its data in a folder named `~`, and
would start empty after the upgrade; three founders would found a new cluster. The service's user has no home either. So it is refused.

The worst cases were in the values that take any text. `data = /var/lib/braid ; fast`, a trailing `;`, curly quotes, and a `#`
inside quotes each named another folder without a word.

I also ran 27 generated variants of a configuration file and 10 of a token file (line ends, encodings, spacing, other
scripts). None was misread. Ten and one were refused, all with their cause but one: an empty token file led to "give a token
with --token-file".

## The caveats

Each limit or warning in the pages on operations, nodes, the command line, monitoring, the client and groups, and whether
default settings can give a wrong result, lose data or leak.

| Page | Caveat | Verdict |
| --- | --- | --- |
| Operations | Add a node with "the same `cluster.*` settings" | **Changed.** It lost history; see [retention](retention.md). |
| Operations | Spread hosts over three zones | **Changed.** A new node without a zone is refused among nodes that have one. |
| Operations | The data folder is private only under systemd | **Changed.** Other local users could read every change. A new data folder is its owner's alone. |
| Operations | On a full disk, lower the retention | **Changed.** It is a command, and needs no restart. |
| Operations | No size limit by default | Kept. A full disk refuses writes; a default limit would delete. |
| Operations | One or two nodes survive no failure; shards are fixed | Kept. Nothing that was acknowledged goes missing silently. |
| Operations | "A wrong clock loses nothing" | **Corrected.** True of one clock. If two of a shard's three leap ahead, it is trimmed early. |
| Operations | Restart one node at a time | Kept. Otherwise shards wait, and lose nothing. |
| Nodes | Never start all founders on empty disks | Kept. They cannot know of nodes that are down. The old nodes stop with `WRONG_CLUSTER`, and keep their data. |
| Nodes | `safe-to-stop` reserves nothing | Kept. Two at once make shards wait. |
| Nodes | Status is one node's view | Kept. It says so when the node hears a minority. |
| Nodes | Forced recovery may lose changes | Needs `--force`, and readers are told. |
| Command line | `tail` starts at `latest` | Kept, as `tail -f` does. A new group has no default start. |
| Command line | A pipe is saved up to its first bad line | Kept. The error says so, and the exit code is 1. |
| Command line | `stream` in a whole feed's JSON can be the one from before a move | **Changed.** It is right or absent; see [the last wrong answers](last-wrong-answers.md). |
| Command line | `tail --stream` goes on past a hand-off | Kept. It notes it, and one stream has nobody to wait for. |
| Command line | `tail` from a time or a cursor waits without a word while a shard is down | **Changed.** It names the shard on standard error. |
| Command line | `tail` with no majority said `NOT_LEADER` | **Changed** for every request to a shard's leader: `UNAVAILABLE`, with the shard and its nodes. |
| Monitoring | A lag known on some streams covers only those | Kept. `braid_group_lag_known` is 0, a lag of 0 is left out, and an example alert fires. |
| Monitoring | A reader outside a group has no lag | Kept. It gets `CURSOR_EXPIRED`. |
| Monitoring | `/health` and `/ready` need no token | Kept. They name no table, feed or group. |
| Monitoring | The wait is off by the clocks' skew | Kept. The doctor warns of skew. |
| Client | `close()` waits only up to the timeout | **Changed.** It returned normally with writes unsaved, and the page's first example ignored its future. It throws. |
| Client | A refused write shows only in its future and in `flush()` | Kept. Throwing it again from `close()` would break programs that have handled it. |
| Client | A write's outcome can be unknown | Kept. The future says so. |
| Client | `scan()`'s bytes are reused; a hand-off must be passed | Kept. The first is asked for, and polling past the second throws. |
| Groups | Polling counts the batch before as done | Kept. Work handed to other threads needs `manualProgress()`; without the rule no plain loop would ever advance. |
| Groups | A worker that stops polling keeps its streams | Kept. The lag rises, and the doctor names it. |
| Groups | A cursor in your database that stands still expires | Kept. It is an error, not a skip. |
| Groups | `streams(...)` can leave a stream unread; a non-member is not fenced | Kept. Neither is a default. |
| Groups | A prefix feed's lag can be too high | Kept. It errs towards alarm. |
| Groups | A group never expires | Kept, since expiry would restart it. It now goes with its feed; see [leftovers](leftovers.md). |
