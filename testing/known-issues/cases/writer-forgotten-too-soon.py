"""A numbered HTTP writer retries after other writers have each sent 100,000 changes. It is promised 10,000 other writers.

Control: they send 1,000 each."""
from rig import *

c = Cluster(1).up(orders=1)
path = f'/v1/tables/orders/changes?writer={c.must("/v1/tables/orders/writers", "")["writer"]}&number=1'
first = c.must(path, changes(['order-17']))
for others in range(1, 31):
    c.put('orders', keys('k', 1000 if CONTROL else 100_000))
    if (again := c.settle(path, changes(['order-17']))) != first:
        break
assert again == first or code(again) == 'WRITER_FORGOTTEN', again
verdict(again != first, f'after {others} other writers, the retry got {code(again) or "its first answer"}')
