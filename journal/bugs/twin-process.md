# A second process with a running node's id and address caused elections without end

**Found by** a tester, who started a new host with an unchanged copy of another's file. The process ran on, the idle cluster
held over 100 elections in 25 s, and nothing named the cause.

**Cause.** The catalog looked for a running twin only if the address differed, and peers took each of the twin's heartbeats for a restart of the real node.

**Fix.** Peers admit a process only once it answers their messages, and those go to the real one, so the twin disturbs nothing.
A starting node dials the address that it advertises, and stops with `CONFLICT` if another process answers there as that node. Where a
host's own name leads to itself, its peers refuse it instead, once the real process has answered them after the twin's greeting.

**Cost.** One connection to itself at each start. Greetings carry the process's incarnation.

**Test.** `IdentityTest.secondProcessWithARunningNodesIdAndAddressStopsAndUnseatsNobody`.
