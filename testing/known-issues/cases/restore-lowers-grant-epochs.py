"""After a restore, a stream is granted under an epoch that an earlier worker had, so a database that fences by epochs refuses the new worker.

Control: a restart, but no restore."""
from rig import *

c = Cluster(1).up()
c.table('orders', streams=1)


def grant():
    worker = c.must('/v1/groups/billing/workers', {'feed': 'orders', 'from': 'earliest'})['worker']
    page = c.must(f'/v1/feeds/orders/changes?group=billing&wait=1s&worker={worker}')
    c.must(f'/v1/groups/billing/workers?worker={worker}', method='DELETE')
    return int(page['commit']['streams'][0]['epoch'])


c.put('orders', ['order-17'])
grant()
c.back_up()
before = [grant(), grant()]
if CONTROL:
    c.stop()
    c.up()
else:
    c.restore()
verdict((after := grant()) <= max(before), f'grants had the epochs {before}, and the next has {after}')
