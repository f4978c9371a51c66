"""One node's disk is slow for 7 s, three times. How long does the cluster then count as not ready?

Control: only once."""
from rig import *

c = Cluster(testing_fault_switch='true').up(orders=48)


def load():
    while True:
        c.call('/v1/tables/orders/changes', changes(keys('k', 100)))
        sleep(.02)


background(load)
sleep(12)  # A node that has just started is not judged.
for _ in range(1 if CONTROL else 3):
    java('SlowDisks.java', c.address(2), 500, 7).result(60)
    sleep(7)
    ended = now()
    say(c.status(), c.call('/ready', via=2))
    until(lambda: c.status().get('healthy'), 45)
verdict(now() - ended > 45, f'the cluster was not healthy for {now() - ended:.0f} s after the last slowdown')
