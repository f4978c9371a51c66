# `group skip --dead-letters` failed for a value over 1 MiB

**Found by** an independent test on real processes.

**How it showed.** It ended with `TOO_LARGE`, and skipped nothing.

**Cause.** The copy went through a plain writer, while named writers and sources save up to 8 MiB.

**Fix.** Such a copy is saved under a name that lasts for that change, as a salvage does.

**Cost.** On a secured cluster it takes the right to write that name.

**Test.** `SkipTest.aValueThatOnlyANamedWriterCanSaveGetsItsCopyToo`.
