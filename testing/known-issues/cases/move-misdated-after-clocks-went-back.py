"""The clock of a cluster's only node is a day ahead for a while, and is then set right. Then a feed is resized.

Control: it is always right."""
import datetime
from rig import *


def hours_ahead(answer):
    return (datetime.datetime.fromisoformat(answer['time'].replace('Z', '+00:00')).timestamp() - time.time()) / 3600


c = Cluster(1)
c.set_clock(0, 0 if CONTROL else 86_400)
c.up(orders=48).put('orders', ['while ahead'])
c.stop()
c.set_clock(0, 0)
[saved] = c.up().put('orders', ['later'])
assert abs(hours_ahead(saved)) < 1, saved
hours = hours_ahead(c.must('/v1/feeds/orders/resize', {'streams': 3}))
verdict(hours > 1, f'with the clock right again, a resize is dated {hours:.0f} hours ahead')
