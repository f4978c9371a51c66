"""Two plain producers share a host and an id. One has its metadata from before a drain, and one from after. Once both write, the first is told the other's node.

Control: their ids differ."""
from rig import *
from rig import kafka

c = Cluster(4).up()
c.table('orders', streams=1)
name = kafka.client_on(c, 'orders', 3)
leader = lambda sender: sender.list_topics('orders', timeout=30).topics['orders'].partitions[0].leader
early = kafka.producer(c, client_id=name, enable_idempotence=False)
kafka.send(early, 'orders', kafka.keyed(['looked-up'])) if CONTROL else leader(early)
c.cli('node', 'drain', 3)
late = kafka.producer(c, client_id='another' if CONTROL else name, enable_idempotence=False)
need('the drain to be known', lambda: leader(late) != 3)
for sender in late, early, late:
    kafka.send(sender, 'orders', kafka.keyed(['order-17']))
told = {leader(early)}
kafka.send(late, 'orders', kafka.keyed(['order-18']))
verdict(told != {3}, f'the producer that began on node 3 is told {told}')
