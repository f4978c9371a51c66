# Reads stop with one disk full and another node down

**Found by** a tester. It is **open**.

**How it showed.** One of three disks was full while 30 MB were written, and another node was stopped. Readers got 24 of 48 acknowledged changes, and reads until now or from `latest` got
no answer until there was room. No answer was wrong. With 1 MB written, reads went on, as the manual promises.

**Cause.** By reading: a full journal admits nothing for a replica that is behind. So the shard cannot commit the entry that closes a stamp, and mergers wait for it.

**Fix.** None was tried. That replica has no room for what it lacks, so a fix would have to close stamps without a majority's logs.

**Test.** `testing/known-issues/cases/full-disk-and-a-stop-stall-reads.py`.
