# A large dead letter failed if its table had a long name

**Found by** an independent test. No release had it.

**Cause.** A value of over 1 MiB is saved by a named writer, whose name was the table's with a suffix. That passed the limit of 249 characters. `put` of a salvage did the same.

**Fix.** The table's name is cut to leave room. Two tables that then share a name can fence each other's copy, which fails and can be repeated.

**Test.** `SkipTest.aValueThatOnlyANamedWriterCanSaveGetsItsCopyToo`.
