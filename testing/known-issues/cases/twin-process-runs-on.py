"""A second process is started with a copy of the file of node 3, and keeps unseating the real one.

Control: it advertises an address of its own, and is refused."""
from rig import *

c = Cluster(4).up(orders=48)
before = c.metric('braid_elections_total')
c.start(9, id=3, advertise=c.address(9 if CONTROL else 3))
twin = c.nodes.pop(9)
if until(lambda: not twin.alive(), 25):
    verdict(False, f'the second process stopped: {twin.lines()[-1]}')
verdict(True, f'two processes have run as node 3 for 25 s, and the idle cluster held {c.metric("braid_elections_total") - before:.0f} elections')
