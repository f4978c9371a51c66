# Short headers for rewritten history files

**The problem.** A file's header has the end position of every partition. After a flood had been rewritten out of them, 768 files of 34 KB were nearly all header, and [a small table was evicted](bugs/flood-evicted-a-small-table.md) for that room.

**The decision.** If a header is larger than the changes that stay, the rewrite keeps only the partitions that change in the file, and names the next file for the rest. One file in 64, chosen by its start, keeps the full header, which bounds the search. A short header never leaves its disk: a copy gets the full one, and shortens it again.

| Option that lost (none was built) | Why |
| --- | --- |
| No positions in files without any change | A small table that is still written has a change in most files, so their headers would stay. |
| Find the changed partitions in the file's summary | Headers and windows are copied one by one, from replicas that have rewritten the file at different times. |
| Copy short headers as they are | The receiver may have that file as its open one, and after a forced recovery it can end elsewhere. |
| Join emptied files | It bounds their number too, but all replicas must end their files alike, so it needs a log entry and a new way to copy. It is the next step if the number matters. |
