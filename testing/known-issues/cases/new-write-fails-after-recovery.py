"""After a forced recovery that lost writes, a new client's plain HTTP write goes to a healthy cluster.

Control: the recovery loses nothing."""
from rig import *

PATH = '/v1/tables/orders/changes'
c = Cluster(6, heap='300m').up(orders=100).in_threes()
c.must(PATH, changes(keys('a', 200)))
sleep(1)
c.kill(3)
if not CONTROL:
    c.must(PATH, changes(keys('b', 200)))
c.kill(4, 5)
c.start(3)
need('node 3', lambda: c.status(3))
c.recover('all', via=0)
c.wipe(4, 5)
c.start(4, 5).wait()
sleep(15)
final = [error for key in keys('new', 100) if (error := code(c.settle(PATH, changes([key]))))]
verdict('WRITER_FORGOTTEN' in final, f'15 s after the cluster was healthy again, {len(final)} of 100 new writes failed with {set(final)}')
