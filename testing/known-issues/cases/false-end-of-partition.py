"""A long-lived librdkafka consumer reads each partition to its end now and then, and rests in between.

Control: it has a new connection for each round."""
from rig import *
from rig import kafka

RECORDS = 20_000
c = Cluster().up()
c.table('orders', 4096, streams=4)
sender, reader = kafka.producer(c), None
for round in range(5):
    for number in range(4):
        kafka.send(sender, 'orders', [{'value': 'v' * 100, 'partition': number}] * RECORDS)
    sleep(7)
    if CONTROL or not reader:
        reader = kafka.consumer(c, enable_partition_eof=True)
    reader.assign([kafka.TopicPartition('orders', number, round * RECORDS) for number in range(4)])
    ends = {}

    def all_ended():
        for message in reader.consume(10_000, .1):
            if message.error() and message.error().name() == '_PARTITION_EOF':
                ends.setdefault(message.partition(), message.offset())
        return len(ends) == 4

    need('the ends', all_ended, pause=0)
    if min(ends.values()) < (round + 1) * RECORDS:
        verdict(True, f'each partition ends at {(round + 1) * RECORDS}, and the consumer was told {ends}')
    reader.unassign()
verdict(False, 'no end was reported early')
