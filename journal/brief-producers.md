# Making room for new Kafka producers

**The problem.** An intake remembers 16,384 pairs of producer and partition, and forgot none within 15 minutes. 272 brief Java producers on a topic of 256 partitions filled all four intakes. No new idempotent producer of any hashed table
could then write, and the doctor said nothing. Where the heap ran out first, the wait was a day.

Forgetting is safe: a forgotten producer's retry is refused, and never saved again. But it costs that producer errors, so the question is whom to forget.

| Option | Verdict |
| --- | --- |
| A higher limit | Only moves it, and every checkpoint holds all marks. |
| Forget the least recently used at once | A crowd of brief producers would push out a quiet one that lives on, such as a connector, and fail its next batches. |
| Trust a connection's own record of its answers, and keep no mark | A batch may have been saved through another node meanwhile. |
| **Forget first those that have closed their connection with everything answered** | Chosen, and the only one built. |

The frontend tells the replicas of the intakes that the connection used. That is a hint in memory: a node that misses it keeps the mark for 15 minutes, as before. A connection that was idle for five minutes gives no hint, since living clients close those.

**A trap.** A producer under 15 minutes old was taken to be unknown rather than forgotten. That no longer follows. Each bucket of forgotten marks now has their last use, and only a producer that began after it is sure to be new.

**The heap.** A node whose marks take half of its heap now forgets as a crowded intake does, down to none. Intakes without traffic do so too, since the memory may be theirs.

**Measured.** In one run afterwards, the same 272 producers had all 408,000 records acknowledged in 32 s, and a new producer of another table wrote.

**What is left.** Beyond 16,384 pairs that are open and busy, new producers wait. The doctor says so.
