"""The disks of half of the shards fill up. A plain Kafka producer sends a batch for all shards.

Control: the disks have room."""
from rig import *
from rig import disks, kafka

for node in 3, 4, 5:
    disks.small_disk(node, 200)
c = Cluster(6, heap='300m').up().in_threes()
c.table('orders', streams=1)
sender = kafka.producer(c, client_id=kafka.client_on(c, 'orders', 0), enable_idempotence=False, linger_ms=200, message_timeout_ms=20_000)
kafka.send(sender, 'orders', kafka.keyed(keys('early', 100)))
for node in () if CONTROL else (3, 4, 5):
    disks.fill(node)
sleep(2)
answers = kafka.outcomes(sender, 'orders', kafka.keyed(keys('late', 100)))
saved = sum(change['key'].startswith('late') for change in c.read_all('orders'))
verdict(0 < saved < 100, f'{saved} of the 100 records of a batch are saved, and the producer was told {set(answers)}')
