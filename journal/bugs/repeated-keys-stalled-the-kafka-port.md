# One request with a repeated name held up all Kafka clients of a node for minutes

**Found by** `testing/fuzz` on one core, with seeds 605554454 and 211005944: a login of the secured test was hung up on, having taken over 20 s.

**Cause.** Samples of the frontend's thread were nearly all in `ImplicitLinkedHashCollection.changeCapacity`. Kafka's classes put some lists into hash tables that start with room for at most 1,000 and grow by removing
each element, which takes cubic time if keys are equal. Alone, 2,100 equal names took 6 s and 4,200 took 49 s. The limit of 8,192 elements had been set for quadratic time.

**Fix.** `RepeatedKeys` walks the four requests that have such tables by their schemas before they are read, and ends the connection if a list has one key over 32 times. For a write with up to 32 topics it reads only the first four fields.
A limit on the parser's time was rejected, since a pause would then drop honest requests. So was a count of all equal strings, since topics rightly repeat their settings.

**Cost.** None for stock clients, which name each topic once.

**Left.** Distinct names that are crafted to have neighbouring hashes, or equal ones in Metadata or DeleteGroups, could still do this. That was not tried.

**Test.** `RepeatedKeysTest`. Without the fix its first case gets no answer in its minute.
