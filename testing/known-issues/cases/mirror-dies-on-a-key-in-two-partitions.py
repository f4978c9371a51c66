"""A topic goes from 2 partitions to 4, so some keys lie in two. MirrorMaker then first copies it into Braid.

Control: it has 4 from the start."""
from confluent_kafka.admin import AdminClient, NewPartitions
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

HALF = 25_000
c, source = Cluster(1).up(), Broker()
kafka.create(source, 'orders', 4 if CONTROL else 2)
send = lambda: kafka.send(kafka.producer(source), 'orders', kafka.keyed([f'k{n % 200}' for n in range(HALF)], 'v' * 200))
send()
if not CONTROL:
    admin = AdminClient({'bootstrap.servers': source.kafka()})
    admin.create_partitions([NewPartitions('orders', 4)])['orders'].result()
    need('the new partitions', lambda: len(kafka.partitions(source, 'orders')) == 4)
send()
copier = mirror(source, c)
refusals = lambda: copier.lines('InvalidRecordException')
need('a refusal or the copy', lambda: refusals() or len(c.read('kafka.orders')[0]) >= 2 * HALF, 150, pause=2)
verdict(refusals(), (refusals() or ['all was copied'])[0])
