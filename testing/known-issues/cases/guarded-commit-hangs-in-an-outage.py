"""kafka-python with a client_id of its own commits a partition whose shard has just lost its majority.

Control: it has the default id."""
from kafka import KafkaConsumer
from rig import *
from rig import kafka

c = Cluster(6, heap='384m').up().in_threes()
kafka.create(c, 'orders', 12)
doomed = next(number for number, each in kafka.partitions(c, 'orders').items() if 5 in each.replicas)
# This group is kept on nodes 0 to 2, and node 0 coordinates it.
member = KafkaConsumer('orders', bootstrap_servers=c.kafka(0), group_id='team1', enable_auto_commit=False, auto_offset_reset='earliest',
                       client_id=kafka.client_on(c, 'orders', 0, 'kafka-python-' if CONTROL else 'billing-'))
need('an assignment', lambda: member.poll(200) or member.assignment())
member.poll(1000)
kafka.send(kafka.producer(c), 'orders', [{'partition': doomed, 'value': 'v'}] * 5)
need('records', lambda: member.poll(200))
c.kill(4, 5)
sleep(2)
commits = []
background(lambda: commits.append(member.commit()))
verdict(not until(lambda: commits, 30), f'the commit was stored within 30 s: {bool(commits)}')
