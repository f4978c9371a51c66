# One queue for all tests

**Problem.** CI took 24 minutes on 32 cores, and `mvn verify` an hour on eight. The time went to waiting in line: a module's tests waited for those of the
modules that it uses, eight cores got one JVM, and every test waited three and a half minutes for Error Prone.

| Option | Verdict |
| --- | --- |
| More forks and threads for Maven | Maven always follows the modules' order, and the long modules come last. |
| One last module that scans all test jars | Tests use their module's folder, and two modules have classes of one name. Not built. |
| A JVM for each class | A cold JVM is far slower at simulated tests, and about a fifth of a long-lived one's time is its compiler. Kept only for classes that start processes. |
| **A small runner, whose JVMs claim classes by making a file** | Built. A class whose JVM dies has a claim and no result, and so fails. |

The build without checks takes about 45 s, and the checks run beside the tests, into another folder.

**What went wrong on the way.**

- The first whole run took 31 minutes and failed four tests with real nodes, which timed out. The host withheld up to 36% of the CPU. Every node of every test sized its heap as if it had the machine, and
  touched 1.7 GB at its start. With the least heap at the start those four passed. Their greatest heaps and their cores are as before.
- One known issue's cluster of 576 shards could not form beside 25 JVMs of simulated tests, in four tries of six. Simulated tests do not care about real time, so they now run under `nice`. It then formed at once.
- The hundred seeds were one test, and passed its ten minutes when it was starved. They are four tests now.
- With `-q`, Maven said that there were warnings and not which.

**Result.** Three whole runs took 20, 18 and 18 minutes, with 3,900 tests against 3,400 before. All three shared the machine with eight other builds, at a load of 100 to 300, so they say little
about the aims of 12 minutes on 32 cores and five on eight. The simulated classes' times summed to over 11,000 s in those runs, against about 1,900 s on a quiet core. Running them as threads of one JVM for
each module would compile the code once instead of twenty times. That was not tried.
