# A starved node with thousands of idle readers opens more slowly (open)

**Found by** CI, in which `ReaderLimitsTest` timed out twice just after [the bound on credit](lean-credit-had-no-sum.md) had landed.

**How it showed.** The test opens 33 readers of 250 empty streams. Each took about 20 ms in eleven runs. With 15 busy loops on the node's three cores, each took 5.0 or 6.25 s from about 5,500 subscriptions on.

**Cause.** Not traced. It is not that bound: the code from before it gave the same waits, from the 23rd reader on instead of the 21st, in one run each. The waits are multiples of 1.25 s, which suggests a timer.

**Test.** None shows it. The test's readers now start at `latest`, which spares it a wait of 15 s, and hides nothing of this. It can still time out on a starved machine.
