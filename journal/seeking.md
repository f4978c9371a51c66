# Seeking one stream

Moving one stream can put a key's changes out of order: back across a hand-off at which it gave partitions, or forward across one at
which it took them. Moving the other streams along would repeat or skip changes that nobody asked about, so such a seek is refused.
For a Kafka group a cursor becomes an offset by counting the changes up to it. An offset cannot carry the cursor's history, so a cursor from before
a forced recovery is refused.
