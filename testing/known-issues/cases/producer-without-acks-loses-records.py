"""A producer with acks=0 sends a record that is too large, and a thousand good ones right behind it.

Control: the first record is small too."""
from rig import *
from rig import kafka

c = Cluster(1).up()
kafka.create(c, 'orders', 1)
producer = kafka.producer(c, enable_idempotence=False, acks=0, message_max_bytes=2_000_000, batch_num_messages=1)
saved = lambda: {record.key().decode() for record in kafka.records(c, 'orders')}


def gets_through(key):
    kafka.outcomes(producer, 'orders', kafka.keyed([key]))
    return key in saved()


need('a first record', lambda: gets_through('first'))
good, sent = keys('k', 1000), set()
producer.produce('orders', key='large', value=bytes(100 if CONTROL else 1_500_000))
for key in good:
    producer.produce('orders', key=key, value='v', on_delivery=lambda error, record: error or sent.add(record.key().decode()))
assert producer.flush(60) == 0
need('a later record', lambda: gets_through('last'))
verdict(lost := sent - saved(), f'{len(lost)} of {len(sent)} good records that were sent without an error are missing')
