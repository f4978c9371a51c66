# A Kafka flood delayed other Kafka producers

**Found by** a review. Partly fixed.

**How it showed.** Six producers sent values of 200 KB to one table of three nodes, on a busy machine. Beside plain ones, another table's batches of 50 KB waited 854 ms at the
median and up to 3.5 s, while HTTP writes took 63 ms, and writes to a second cluster on the same machine 15 ms. Beside idempotent ones, a light idempotent producer
waited 195 ms, a plain one 38 ms, and the second cluster's 16 ms.

**Cause.** There are two. A request of over 32 KiB waited until all work was under a quarter of the memory budget, which a flood takes again at once.
And the batches of idempotent producers keep one order, from a frontend's outbox to their intake's rounds.

**Fix.** Kafka writes are counted by table and token, and an account with nothing under way may go up to three eighths of the budget. The batches of 50 KB then
took 103 ms at the median and 574 ms at worst, beside 32 ms for HTTP. Room up to a half gave 34 ms, but floods of many tables would then leave none for heartbeats.
Each figure is of one run, and the machine was busier in the first.

**Open.** The second cause. An outbox joins the batches of all producers into one request, and an intake answers rounds in order, so that a repeat is answered
after its first copy and a late request is never passed. Turns by table need both to keep those rules for each table instead. That was not attempted.

**Cost.** Kafka writes can take an eighth more of the budget.

**Test.** `KafkaNeighboursTest`, and for the rest `KnownIssuesTest.aLightIdempotentProducerDoesNotWaitBehindAnotherTablesFlood`.
