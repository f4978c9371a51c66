"""The link between nodes 0 and 2 is down. Node 1, which reaches both, is killed under load and comes back with its disk.

Control: no link is down."""
from rig import *

PATH, BODY = '/v1/tables/orders/changes', changes(keys('k', 100))
c = Cluster(apart=True).up(orders=100)


def load(node):
    while True:
        c.call(PATH, BODY, node, timeout=2)
        sleep(.01)


for node in 0, 0, 2, 2:
    background(load, node)
if not CONTROL:
    c.cut(0, 2)
sleep(12)
c.must(PATH, BODY, 1)
for restart in range(1, 5):  # It takes a write under way at a leader other than node 1.
    c.kill(1)
    c.start(1)
    need('node 1', lambda: c.status(1))
    if not until(lambda: any(c.call(PATH, BODY, node, timeout=3)[0] == 200 for node in (1, 0, 2)), 30):
        assert c.running() == [0, 1, 2]
        verdict(True, f'with all three nodes up, no write was saved in the 30 s after restart {restart}')
    sleep(5)
verdict(False, 'writes were saved after each of four restarts')
