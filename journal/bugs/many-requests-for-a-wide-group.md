# Many requests for a group of many streams ended the node

Found by a tester. 200 clients each asked once for a group of 4,096 streams, and a node of 512 MB ended with
`OutOfMemoryError`.

**Cause.** A request checked for room when it arrived, but opened its questions, one or more for each stream, only after
the coordinator had answered. Requests that came together all passed the check.

**Fix.** `Measurings` reserves room for the widest feed before a request goes to the coordinator, and keeps the group's
real number of streams until the lag is measured. A request without room waits for up to 3 s, and is then refused with
`OVERLOADED`. A seek or a drop has had no effect by then.

**Cost.** A node has at most eight requests to show, seek or drop a group waiting for coordinators, and four with a heap of
256 MB. While a coordinator's shard is down, so many requests for its groups delay those for others.

**Test.** `WideGroupTest`.
