# A start by age drifted while it waited out an outage

**Found by** an independent test of the core. It is a regression of letting the nodes' clocks date an age.

**How it showed.** `tail --from 15s`, begun just after 20 changes and during an outage of 25 s, exited 0 with none.

**Cause.** Each retry counted back from a later moment.

**Fix.** A request says what means the same after a delay (`Request.delayedBy`). The client's retries, the opening of a reader and `tail`'s own
attempts add the time that has passed on their running clocks. An HTTP client that repeats a refused request asks anew.

**Test.** `StartByAgeTest`, seen to fail without the fix. `tail`'s part is shown only by the script. **Cost:** none.
