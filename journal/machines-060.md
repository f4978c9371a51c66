# Release 0.6.0 on separate machines

## The questions

One machine of 32 cores falls behind at about 2,300,000 writes a second with 48 nodes, because they share its cores and its disk.
The simulation has grown a cluster to 960 nodes, but computing takes no time there. So only separate machines can answer these:

1. Do 48 servers that were founded as three take writes evenly, how many, and what sets the ceiling?
2. Is Tidewell's p99 of 21 ms on 48 local nodes a cost of the shared cores, or of the design?
3. What does a failure cost at half that ceiling?
4. Does a real cluster grow from 3 to 912 nodes, and what do a write and a failure cost there?

The first three need 48 servers of two cores, and clients of about as many cores. The fourth follows once they are answered.
