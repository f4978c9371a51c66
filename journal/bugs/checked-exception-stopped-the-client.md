# A checked exception in onReady stopped the whole client

Found by a tester. Kotlin and Lombok let such exceptions out.

**Cause.** [The earlier fix](callback-stopped-the-client.md) caught only `RuntimeException`.

**Fix.** It catches everything but an error of the virtual machine.

**Cost.** None.

**Test.** `EndingTest.aCallbackThatLetsOutMoreThanARuntimeExceptionLeavesTheClientRunning`.
