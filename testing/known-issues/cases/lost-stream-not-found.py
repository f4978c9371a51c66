"""The catalog is recovered from a copy that missed a resize. A reader resumes one of the streams which that had added.

Control: the lost resize took streams away, and the reader's is one that stayed."""
from rig import *

c, stream = Cluster(6).up(), 1 if CONTROL else 5
c.table('orders', streams=4)
c.put('orders', keys('a', 200))
sleep(1)
c.kill(0)
sleep(11)
c.must('/v1/feeds/orders/resize', {'streams': 2 if CONTROL else 8}, 1)
c.put('orders', keys('b', 400), via=1)
cursor = c.must(f'/v1/feeds/orders/changes?stream={stream}&from=latest&until_now=true', None, 3)['cursor']
sleep(1)
c.kill(*c.running())
c.start(0)
c.recover('catalog', via=0)
c.start(1, 2, 3, 4, 5)
c.wait('available')
error = code(c.settle(f'/v1/feeds/orders/changes?from={cursor}&until_now=true', None, 3))
verdict(error == 'NOT_FOUND', f'the cursor gets {error}')
