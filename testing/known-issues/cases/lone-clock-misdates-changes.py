"""The clock of a cluster's only node is a day ahead for a while, and is then set right.

Control: it is always right."""
import datetime
from rig import *

c = Cluster(1)
c.set_clock(0, 0 if CONTROL else 86_400)
c.up(orders=1).put('orders', ['while ahead'])
c.stop()
c.set_clock(0, 0)
[saved] = c.up().put('orders', ['later'])
hours = (datetime.datetime.fromisoformat(saved['time'].replace('Z', '+00:00')).timestamp() - time.time()) / 3600
verdict(hours > 1, f'with the clock right again, a new change is dated {hours:.0f} hours ahead')
