"""Shards that have no log left are recovered, and the groups that they held are gone. Their consumers skip changes of other shards.

Control: one of the three nodes survives."""
from rig import *
from rig import kafka

GROUPS = ['kbilling', 'kfraud', 'ksearch', 'krobots']
c = Cluster(6, heap='300m').up().in_threes()
c.table('orders', streams=4)


def read(group, reset):
    reader = kafka.consumer(c, group_id=group, auto_offset_reset=reset, enable_partition_eof=True)
    reader.subscribe(['orders'])
    return reader, *kafka.consume(reader, 4)


c.put('orders', keys('a', 100))
for reader, got, _ in together(lambda group: read(group, 'earliest'), GROUPS):
    assert len(got) == 100, f'a group read {len(got)} of 100 records'
    reader.commit(asynchronous=False)
    reader.close()
c.put('orders', keys('b', 100))
sleep(1)
c.kill(*[4, 5] if CONTROL else [3, 4, 5])
sleep(3)
c.recover()
c.wait('available')
kept = {change['key'].encode() for change in c.read_all('orders') if change['key'].startswith('b')}
skipped = [len(kept - {record.key() for record in got}) for _, got, error in together(lambda group: read(group, 'latest'), GROUPS) if not error]
verdict(any(skipped), f'of {len(kept)} kept changes, the groups that got no error skipped {skipped}')
