"""The node that a Kafka producer uses is paused. Every shard keeps a majority, so no wait should exceed 3 s.

Control: another node is paused."""
from rig import *
from rig import kafka

c = Cluster().up(orders=48)
sender = kafka.producer(c, client_id=kafka.client_on(c, 'orders', 1))
kafka.send(sender, 'orders', kafka.keyed(keys('k', 100)))
c.pause(2 if CONTROL else 1)
answers = kafka.outcomes(sender, 'orders', kafka.keyed(['order-17']), 15)
verdict(not answers, f'a write had {"an" if answers else "no"} answer in 15 s')
