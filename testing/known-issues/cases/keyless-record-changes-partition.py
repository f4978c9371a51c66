"""A table has 2 partitions and 8 streams. A record without a key is sent to each Kafka partition.

Control: it has 64 partitions."""
from rig import *
from rig import kafka

c = Cluster(1).up()
c.table('events', 64 if CONTROL else 2, streams=8)
assert len(kafka.outcomes(kafka.producer(c), 'events', [{'value': str(number), 'partition': number} for number in range(8)])) == 8
moved = sum(int(record.value()) != record.partition() for record in kafka.records(c, 'events'))
verdict(moved, f'{moved} of 8 records are read in another partition than they were sent to')
