# A late copy of an operator's request undid a later one

**Found by** a tester. `cluster set --retention 5s` waited in a paused node, succeeded through another, and was changed back to a day. When the node went on,
the copy applied again and deleted all history. A review found the same in making a feed, reshaping, draining, removing, tokens and a node's joining.

**Cause.** Requests were safe to repeat, but not safe when late. They were compared by value, or by a random ticket that went with the dropped record.

**Fix.** A ticket is now the stamp of an entry in the catalog's log, so tickets rise whatever the clocks say. The catalog keeps the last ticket for each
subject, also of a request that changed nothing, and the leader refuses an earlier one with `CONFLICT` (`Orders`). It keeps 256 subjects, and one
floor for all older ones. A drop voids every ticket for the feed's name. The library gives an overtaken reshape a new ticket, so that reshapes
asked for together are still all made. A join counts only if its sender had seen the node's present record; a live node learns of that and asks again.
The same holds for a report that a shard has arrived. A late mark that a node is slow is left alone, since the nodes' next look corrects it.

**Cost.** One more entry in the catalog's log for each such request, a few KiB in the catalog, and a ticket in five more messages.
Of two simultaneous requests about one node, token or the settings, the earlier may get `CONFLICT`.

**What is left.** A request that timed out may still take effect until a later one about the same subject has succeeded.

**Tests.** `LateOrdersTest`, and `RevokedTokensTest.aCopyOfItsCreationDoesNotBringBackATokenThatIsForgotten`.

**Why that stays (JN52).** `LateAdminRequestsTest.norDoesOneThatWasInTheCatalogsLog` has a drop that reached the leader in time, just as its followers paused. It commits when they go on, minutes after its timeout.
They cannot tell that run from one in which the leader had heard them and answered, so no fix covers it. A deadline would stop only a copy that is still on its way. It needs a field in each
kind of order, and a renewal across elections that clients of 0.6.0 do not make. It was not built, since the advice to operators would be the same.
