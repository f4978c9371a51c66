"""A feed of 2,000 streams has had 300 moves. One reader opens all its streams, while another table is written to.

Control: the moves were made in another feed of that size."""
from rig import *

c = Cluster(heap='1g').up(other=120)
c.table('orders', 40_000, streams=2000)
c.must('/v1/feeds', {'name': 'spare', 'tables': ['orders'], 'streams': 2000})
for n in range(300):
    c.must(f'/v1/feeds/{"spare" if CONTROL else "orders"}/move', {'from': n % 2, 'percent': 5, 'to': 1 - n % 2})
c.wait()


def longest_write(seconds):
    longest, end = 0, now() + seconds
    while (began := now()) < end:
        c.settle('/v1/tables/other/changes', changes(keys('k', 50)))
        longest = max(longest, now() - began)
        sleep(.1)
    return longest


longest_write(3)
reader = java('AllStreams.java', c.servers(), 'orders', 2000, heap='1g')
longest = longest_write(12)
for n in range(2):
    background(c.call, '/v1/feeds/orders/move', {'from': n, 'percent': 5, 'to': 1 - n})
    longest = max(longest, longest_write(6))
assert reader.alive(), reader.lines()
verdict(longest > 3, f'beside one reader of 2,000 streams, a write to another table took up to {longest:.1f} s')
