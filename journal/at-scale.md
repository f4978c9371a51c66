# Release 0.7.0 on separate servers

## The questions

One machine has no network between its nodes, one disk, and 32 cores for servers and clients together, so 48 nodes on it fall behind at about 2 million writes a second.

**On 48 servers of two cores:**

1. Do the measured tick and one log for each replica set shorten Tidewell's wait there, beside 0.6.1 and the bare floor?
2. Does a cluster that was founded as three take up 45 more servers evenly, hold 5,400,000 writes a second, and where is its ceiling?
3. What do a loss of power, a pause, and a zone's cut and return cost at 3,000,000 writes a second?

**On 240 servers of one core,** the smallest size with three branches and two levels of proxies, whose present routing has only been simulated:

4. Does it form, carry 3,125 writes a second for each server and get through faults, with fixed shards and with moves? Which of the two should the largest run use, and how many clients does it need?

**On 144 servers of one core,** since 240 fell into a state of long waits and did not leave it:

5. Which keeps it there: the tick, the number of shards, the number of proxies, or quick doubts? Beside them, 48 servers time a new rule for the tick against 0.6.1.

**On 240 again:** 6. Does the slack of `WideCluster` keep it out of that state, through a scrape of all nodes, a start at full load, and faults? Only then does the largest run follow.

**On 912 servers of one core:** 7. Does the brief's largest size form, and take 3,000,000 writes a second to a million partitions? What does it hold, and what do a destroyed machine and a zone cost?
