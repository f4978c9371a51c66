# A reader on a node that is cut from its shard

`PartialCutsTest` began to fail now and then, at 1.63 s against its 1.5, when an unrelated change shifted the timers. The last release was as slow, and had passed by its phase.

A subscription that no replica serves waits 300 ms before it gives up, so that an election goes unnoticed. On a node that was cut from both other replicas, a merger waited that
long, then its relay tried the same node again, and so did the reader's next relay. None of those waits could succeed: a replica that reaches no other cannot be in touch.

Now such a subscription gives up at once, as one on a wholly cut-off node did already. Over 12 phases of the timers, the longest simulated wait fell from 1.21-1.69 s to 0.40-0.56 s.
The price is that in a real outage of two replicas readers are refused sooner, and so ask more often; the client's back-off bounds that. The test is unchanged.
