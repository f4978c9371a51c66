# A late HTTP request dropped a feed that had been made anew

Found by a tester. A `DELETE` waited for 1.5 s in a paused node, and its client gave up, dropped the feed elsewhere and made it anew. The node then dropped the new
feed with its groups. A late resize or create also undid later ones, even after a cut-off node had answered 503.

**Cause.** The frontend took the request's ticket only once its node was back, so the ticket was the newest. Only requests about groups checked that their client still waited.

**Fix.** `Admin` makes that check too, after each ticket and after the look-up of a drop. Kafka's `CreateTopics` uses it as well.

**Cost.** None.

**Test.** `LateAdminRequestsTest`.
