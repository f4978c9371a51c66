"""A feed is resized to 5, 7 and then 12 streams, which should differ by a quarter at most.

Control: straight to 12."""
from rig import *

c = Cluster(1).up(orders=1024)
for streams in [12] if CONTROL else [5, 7, 12]:
    sizes = [stream['partitions_after'] for stream in c.must('/v1/feeds/orders/resize', {'streams': streams})['streams']]
verdict(max(sizes) > 1.25 * min(sizes), f'the streams have {min(sizes)} to {max(sizes)} partitions')
