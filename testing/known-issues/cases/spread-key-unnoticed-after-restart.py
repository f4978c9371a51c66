"""A partitioner sends one key to two partitions, the later record first, and the node restarts in between.

Control: no restart, so the earlier record is refused."""
from rig import *
from rig import kafka

c = Cluster(1).up()
c.table('orders', streams=2)
sender, made = kafka.producer(c), int(time.time() * 1000)
kafka.send(sender, 'orders', [{'key': 'order-17', 'value': 'shipped', 'partition': 1, 'timestamp': made + 1}])
if not CONTROL:
    c.stop()
    c.up()
[answer] = kafka.outcomes(sender, 'orders', [{'key': 'order-17', 'value': 'placed', 'partition': 0, 'timestamp': made}])
values = [change['value'] for change in c.read_all('orders')]
verdict(values == ['shipped', 'placed'], f'the earlier record got the error {answer}, and the key reads {values}')
