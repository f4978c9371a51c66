"""Two of six nodes die. An idempotent producer of one table meets a shard without a majority. Another writes only to healthy shards.

Control: the first producer is quiet."""
from rig import *
from rig import kafka

c = Cluster(6, heap='300m').up().in_threes()
for table in 'orders', 'stock':
    c.table(table, 4096, streams=2)  # Partition 0 has shards 0 to 5.
first, second = (kafka.producer(c, bootstrap_servers=c.kafka(0, 1, 2), client_id=kafka.client_on(c, 'orders', node)) for node in (0, 1))
healthy = [{'value': 'v', 'partition': 0}]
kafka.send(first, 'orders', kafka.keyed(keys('k', 100)))
kafka.send(second, 'stock', healthy)
c.kill(4, 5)
sleep(3)
kafka.send(second, 'stock', healthy)
for _ in range(0 if CONTROL else 3):
    kafka.outcomes(first, 'orders', kafka.keyed(keys('k', 100)), 1)
answers = kafka.outcomes(second, 'stock', healthy, 20)
verdict(not answers, f'a write to a healthy shard had {"an" if answers else "no"} answer in 20 s')
