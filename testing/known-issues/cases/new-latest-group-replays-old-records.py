"""A new Kafka group that asks for latest meets a topic in which all of one partition's records have expired.

Control: that partition never had any."""
from rig import *
from rig import kafka

c = Cluster(1).up()
kafka.create(c, 'orders', 4)
sender = kafka.producer(c)
if not CONTROL:
    kafka.send(sender, 'orders', [{'partition': 0, 'value': 'yesterday'}])
c.cli('cluster', 'set', '--retention', '5s', '--force')
sleep(14)
c.cli('cluster', 'set', '--retention', '1d', '--force')
kafka.send(sender, 'orders', [{'partition': 1 + n % 3, 'value': 'old'} for n in range(300)])
sleep(2)
members, assigned, got = [], [], []
poll = lambda: got.extend(record.value() for member in members for record in member.consume(1000, .1))
for _ in range(2):
    members.append(kafka.consumer(c, group_id='mailer', enable_auto_commit=True, auto_offset_reset='latest'))
    members[-1].subscribe(['orders'], on_assign=lambda member, partitions: assigned.append(member))
    need('an assignment', lambda: poll() or members[-1] in assigned)
    until(poll, 5)
verdict(b'old' in got, f'the group got {got.count(b"old")} of the 300 records from before it began')
