"""A topic that MirrorMaker copies into Braid goes from 2 partitions to 4. Another topic then gets records.

Control: it stays at 2."""
from confluent_kafka.admin import AdminClient, NewPartitions
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, source = Cluster(1).up(), Broker()
for topic in 'orders', 'clicks':
    kafka.create(source, topic, 2)
    kafka.send(kafka.producer(source), topic, kafka.keyed(['first']))
copied = lambda topic: len(c.read(f'kafka.{topic}')[0])
mirror(source, c, 'refresh.topics.interval.seconds=2')
need('the first copies', lambda: copied('orders') and copied('clicks'))
if not CONTROL:
    admin = AdminClient({'bootstrap.servers': source.kafka()})
    admin.create_partitions([NewPartitions('clicks', 4)])['clicks'].result()
kafka.send(kafka.producer(source), 'clicks', kafka.keyed(keys('k', 100)))
sleep(20)  # MirrorMaker finds the new partitions.
kafka.send(kafka.producer(source), 'orders', kafka.keyed(keys('k', 100)))
until(lambda: copied('orders') > 100, 30)
verdict(copied('orders') <= 100, f'{copied("orders")} of 101 orders were copied')
