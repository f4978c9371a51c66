"""A backup holds unfinished writes of an idempotent Kafka producer. After its restore, the nodes that hold them start over 30 s late.

Control: all nodes start together."""
from rig import *
from rig import kafka

c = Cluster(6, heap='300m').up().in_threes()
c.table('orders', streams=2)
sender = kafka.producer(c, client_id=kafka.client_on(c, 'orders', 0))
kafka.send(sender, 'orders', kafka.keyed(keys('k', 100), 'first'))
far = [change['key'] for change in c.read_all('orders') if change['stream'] == 1]  # These keys are on nodes 3 to 5.
c.kill(3, 4, 5)
assert not kafka.outcomes(sender, 'orders', kafka.keyed(far, 'old'), 3)
c.back_up(signal.SIGKILL)
assert sender.flush(60) == 0  # The writes are acknowledged, in the history that the restore gives up.
c.restore(start=False)
c.start(*range(0 if CONTROL else 3, 6))
need('a new write', lambda: c.call('/v1/tables/orders/changes', changes(far, 'new'), 3)[0] == 200, 100)
if not CONTROL:
    c.start(0, 1, 2)
c.wait()
stale = lambda: list({change['key']: change['value'] for change in c.read_all('orders')}.values()).count('old')
verdict(count := until(stale, 5), f'{count} of {len(far)} keys end on a value from before the restore, though a newer one was acknowledged')
