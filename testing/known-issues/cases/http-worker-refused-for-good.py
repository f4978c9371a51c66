"""An idle cluster has ten changes of 100 KB, written in one request, in a feed of 256 streams. One HTTP worker must get them.

Control: 32 streams."""
import base64
from rig import *

c = Cluster(heap='768m').up()
c.table('orders', 4096, streams=32 if CONTROL else 256)
c.put('orders', ['scan-17'] * 10, base64.b64encode(os.urandom(75_000)).decode())
worker, got = c.must('/v1/groups/billing/workers', {'feed': 'orders', 'from': 'earliest', 'session': '1h'})['worker'], 0
while got < 10 and not code(page := c.settle(f'/v1/feeds/orders/changes?group=billing&worker={worker}&wait=2s')):
    got += len(page['changes'])
    c.must('/v1/groups/billing/checkpoints', page['commit'])
assert code(page) in (None, 'OVERLOADED'), page
verdict(got < 10, f'the worker got {got} of 10 changes, and then for 40 s the error {page.get("error")}')
