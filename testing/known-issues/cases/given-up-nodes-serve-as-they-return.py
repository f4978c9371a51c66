"""A forced recovery gives up two nodes. They start together while the survivor is paused, and a client still calls them.

Control: the survivor is not paused."""
from rig import *

c = Cluster().up(orders=1)
c.put('orders', keys('old', 10))
c.kill(2)
sleep(13)  # It is recorded as absent.
c.kill(0, 1)
c.start(2).recover()
c.put('orders', keys('new', 10))
if not CONTROL:
    c.pause(2)
c.start(0, 1)
sleep(10)
acknowledged = until(lambda: c.call('/v1/tables/orders/changes', changes(['late']), via=0)[0] == 200, 20)
c.nodes[2].send_signal(signal.SIGCONT)
kept = 'late' in [change['key'] for change in c.wait('available', via=2).read_all('orders', via=2)]
verdict(acknowledged and not kept, f'a write after the recovery was acknowledged: {acknowledged}, and is in the feed: {kept}')
