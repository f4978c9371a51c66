"""A default librdkafka group commits nothing for a partition that was quiet while it ran. It stops, and records come there.

Control: it had got a record there too."""
from rig import *
from rig import kafka

c = Cluster(1).up()
kafka.create(c, 'orders', 2)
sender = kafka.producer(c)
send = lambda partitions, count: kafka.send(sender, 'orders', [{'partition': each, 'value': 'v'} for each in partitions] * count)
send([0, 1], 5)
sleep(2)
member, busy, seen = kafka.consumer(c, group_id='billing', enable_auto_commit=True, auto_offset_reset='latest'), {0, 1} if CONTROL else {0}, set()
member.subscribe(['orders'])
need('records', lambda: send(busy, 1) or seen.update(record.partition() for record in member.consume(100, 1)) or seen == busy)
member.close()
send([1], 1000)
lag = c.must('/v1/groups/billing')['lag_changes']
verdict(lag is not None and lag < 1000, f'1000 records behind, its lag is given as {lag}')
