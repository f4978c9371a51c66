# After the retention was raised, `earliest` hid changes that were kept

**Found by** a tester.

**How it showed.** Somebody read from `earliest` while a file was past retention but not yet trimmed. Then the retention was raised,
which called the trim off. From then on `earliest` gave 100 changes, with no error, where a start by time gave 200.

**Cause.** The first read had moved the shard's start past the file, and that start could only rise.

**Fix.** Each read from `earliest` sets the start to what is given up now, also if that is lower. Cursors that began earlier keep the
start that they had. A file that is still there is passed over only once the catalog's leader has confirmed the settings, so a leader that has
not heard of the raise hides nothing either. Without an answer in half a second the read starts at the oldest change that is there.

**Cost.** While a file waits for its trim, a start at `earliest` takes a round trip to the catalog. Without the catalog it takes half a second
longer, and has less of a head start. The entry that moves the start has one more field, so that old logs are replayed as they were.

**Test.** `RaisedRetentionTest.earliestGivesWhatAnEarlierReaderPassedOverOnceItsTrimIsCalledOff`.
