# A reader of HTTP pages lost ground until it expired

**Found by** the audit.

**How it showed.** In the audit's `broad`, one reader that asks a random node for each page of a feed of 32 MB a second fell behind the retention of 40 s.

**Cause.** It needs eight full pages a second, and pays an opening for each. That waits for a commit, which took 10 to 200 ms beside the flood. A page ended at its first pause of 25 ms, so on a busy machine it held 0.5 MB in place of 4. And with a credit below one batch, each batch was asked for only once the last was used.

**Fix.** A reader that is over a second behind gets both times of its page stretched with the opening, up to four times. A page of over 1,000 changes has a credit of 1 MiB, which took a full page from 25 ms to 20 on a cluster without writes.

A wrong guess was the pace of history, which gives a reader nothing for the time that it has paused. A burst of 1 MiB after a pause changed no figure, and was taken out.

**Cost.** A page can hold a change for 0.8 s, if the node's clock is wrong and the opening was slow. The margin stays thin: beside other work the reader of `broad` fell 33 s behind, before the change and after it.

**Test.** `PageEndTest.aReaderThatIsBehindGetsALongerPageForASlowOpening`.
