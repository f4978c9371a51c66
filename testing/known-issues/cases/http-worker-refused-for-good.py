"""An idle cluster has ten changes of 113 KB, written in one request, in a feed of 256 streams. One HTTP worker must get them.

Control: 32 streams."""
import base64
from rig import *

c = Cluster(heap='768m').up()
c.table('orders', 4096, streams=32 if CONTROL else 256)
writer = c.must('/v1/tables/orders/writers', '')['writer']
c.must(f'/v1/tables/orders/changes?writer={writer}&number=1', ''.join(changes(['scan-17'], base64.b64encode(os.urandom(85_000)).decode()) for _ in range(10)))
worker, got = c.must('/v1/groups/billing/workers', {'feed': 'orders', 'from': 'earliest', 'session': '1h'})['worker'], 0
while got < 10 and not code(page := c.settle(f'/v1/feeds/orders/changes?group=billing&worker={worker}&wait=2s')):
    got += len(page['changes'])
    c.must('/v1/groups/billing/checkpoints', page['commit'])
assert code(page) in (None, 'OVERLOADED'), page
verdict(got < 10, f'the worker got {got} of 10 changes, and last the error {page.get("error")}')
