# Slow HTTP readers of large values held up live ones

**Found by** an independent test. Five readers took values of 8 MiB at 400 kB a second, and a live reader of another table waited 9 to 18 s for each value of 3 MiB. It came with [the turns for such pages](../outsize-pages.md), and was never released.

**Cause.** A reader kept its turn until its socket had taken the whole page.

**Fix.** One whose socket is full gives its turn to those who wait, and its page then counts among what connections hold. It does so only while a quarter of that budget stays free, since slow readers would otherwise evict each other for ever.
Pages under 3 s old have a room of their own, whose holders always give way.

**Cost.** The smallest heap can hold one more such page. A slow live reader may be broken off once, and then resumes as one that is behind.

**Left.** Once slow readers fill the budget, fast ones that are behind and Kafka's consumers wait for them as before.

**Test.** `OutsizeValuesTest.slowReadersHoldUpNoLiveOne`.
