# The age of a measured lag

**Problem.** A round over all groups was repeated after 7.5 ms for each of their streams, with no bound. Beside 1,000 abandoned groups of 32 streams, a
team that had fallen 5,000 changes behind showed a lag of 0 as known for four minutes. An independent test found it.

| Option | Verdict |
| --- | --- |
| Bound the time between rounds | The cost then grows with the abandoned groups: about 75 µs a stream in every round. |
| Give each group an interval by its rank | One rule, but the counts that a round hands to the next would be dropped by every partial round, and each rare measurement would read history again. Not built. |
| Let idle groups expire | A group that is stopped for a weekend would lose its place. |
| **Short rounds between the whole ones, and an age on every measurement** | Built. Each series keeps its own counts, and a long round never holds up a short one. |

Which groups are in use needs no record of activity: those with workers come first, and then those whose oldest unprocessed change is the newest.
A group that this ranks wrongly is not hidden, since a measurement of over 45 s counts as unknown.

**An expiry that was blamed on a restore.** Where a Kafka era begins is counted from history. Once retention has passed that point, every older offset is
refused as unsafe, and the doctor said so even if the restore had lost nothing. Such an offset has certainly passed retention, and the remedy for that covers a
loss too, so the doctor and the message now name the expiry. Consumers get the same error code as before, since it is the one that no client resets on.
