# A Kafka consumer of an idle topic caused reads

The audit's three scenarios with retention broke "no read once writes stop". The true log start of a fetch, new in this release, was counted anew after each trim, and a count in the middle of a window reads it.

Leaving such counts out of the metric would only have hidden them. Now the exact count is made only for a consumer that is new or has moved. A waiting one gets the number of trimmed records,
which the files' headers give. That is exact for one shard, or once all is trimmed, and a little low in between. `IdleTopicTest` fails without the change.
