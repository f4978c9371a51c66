# Where the time goes

## The question for separate machines

On 48 separate servers Tidewell's p99 was 45 to 55 ms, and no setting or port that helped on one machine shortened it. One machine cannot show why:
it has no network between the nodes, one disk, and cores to spare for every collector and compiler. So, on 48 servers of two cores with all 60 teams on client machines:

1. What is the least wait that those machines allow, with bare threads that pass a message on and sync it?
2. Which stages and which nodes hold up the slowest 1%, and is it the collector, the compiler, the disk, the network or the host?
3. At what load does the cluster fall behind, and what gives way first?
