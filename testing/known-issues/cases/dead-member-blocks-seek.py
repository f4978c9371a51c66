"""A Kafka group's only consumer dies, and its coordinator restarts before the session of 10 s has run out.

Control: no restart."""
from rig import *

c = Cluster(1).up(orders=48)
c.put('orders', ['order-17'], 'placed')
kcat = Program('kcat', 'kcat', '-b', c.kafka(), '-G', 'billing', '-u', '-q', '-X', 'auto.offset.reset=earliest', '-X', 'session.timeout.ms=10000', 'orders')
need('the record', lambda: kcat.lines('placed'))
sleep(6)  # It commits.
kcat.kill()
if not CONTROL:
    c.stop()
    c.up()
seek = lambda: c.cli('group', 'seek', 'billing', '--to', 'earliest', '--force', check=False).stderr
until(lambda: not seek(), 40, 3)
assert 'is active' in (refusal := seek()) or not refusal, refusal
verdict(refusal, f'40 s after the consumer died: {refusal or "seek works"}')
