# Release 0.7.1 on separate servers

## The questions

One machine has no network between its nodes, one disk, and 32 cores for servers and clients together.

1. **On three servers of eight cores:** sixty teams of stock Kafka consumers wait 4.6 s on one machine, which their clients fill. How much of that is Braid's, once the clients have machines of their own?
2. **On 96 and 144 servers of one core:** what do a zone's loss and its return cost after the storm's fixes, and what is the median wait without the least tick?
3. **On 48 servers of two cores:** how far is Tidewell's wait from bare hops in the same minutes, where is the ceiling, and is the throughput level beyond it?
4. **On as many servers as can be had:** does the answer to the second question still hold?
