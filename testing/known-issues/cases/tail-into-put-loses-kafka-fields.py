"""A table with Kafka records is copied by piping tail into put. One record has no key.

Control: it has one."""
from rig import *
from rig import kafka

c = Cluster(1).up(orders=1, copy=1)
kafka.send(kafka.producer(c), 'orders', kafka.keyed(['a', 'b' if CONTROL else None, 'c']))
lines = c.cli('tail', 'orders', '--from', 'earliest', '--until-now', '--json').stdout
assert len(lines.splitlines()) == 3, lines
put = c.cli('put', 'copy', '--file', '-', input=lines, check=False)
copied = len(c.read_all('copy'))
verdict(copied < 3, f'{copied} of 3 changes were copied. {put.stderr}')
