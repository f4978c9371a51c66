"""23,000 groups with long names, all within the limits, outgrow one frame.

Control: 2,000."""
from urllib.parse import quote
from rig import *

COUNT, THREADS = 2000 if CONTROL else 23_000, 48
c = Cluster(1, heap='1g').up()
c.table('orders', 10, streams=1)
make = lambda i: c.settle('/v1/feeds/orders/changes?wait=0s&group=' + quote(f'{i:05}' + '\u8a9e' * 250))
together(lambda first: [make(i) for i in range(first, COUNT, THREADS)], range(THREADS))
assert c.wait().running()
error = until(lambda: code(c.call('/v1/overview')[1]) == 'TOO_LARGE', 20, 2)  # It has the groups once they are measured.
verdict(error, f'with {COUNT} groups on a healthy node, the overview {"gets TOO_LARGE" if error else "comes"}')
