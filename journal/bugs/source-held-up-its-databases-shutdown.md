# A source that waited for Braid held up its database's shutdown

**Found by** an independent test.

**How it showed.** While Braid had no majority, a fast shutdown of PostgreSQL took 53 s.

**Cause.** A WAL sender ends only once its client has confirmed everything or has gone. The thread that would have noticed the shutdown was waiting for the sink.

**Fix.** The slot is watched from a thread of its own, which closes the stream when its connection ends. Its questions are trivial and get 15 s, so it also notices a silent network, which took 60 s.

**Cost.** One more thread for each source.

**Test.** `WaitsTest`.
