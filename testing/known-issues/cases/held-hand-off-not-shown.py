"""An HTTP worker is held at a hand-off by another that has stalled. The group should say what the stream waits for.

Control: the worker that waits is the library's."""
from rig import *

c = Cluster(1).up()
c.table('orders', 100, streams=2)
join = lambda: c.must('/v1/groups/billing/workers', {'feed': 'orders', 'session': '1h'})['worker']


def turn(worker):
    page = c.must(f'/v1/feeds/orders/changes?group=billing&worker={worker}&wait=1s')
    c.must('/v1/groups/billing/checkpoints', page['commit'])
    return [each['stream'] for each in page['commit']['streams']]


stalled = join()
busy = Program('tail', *c.command('tail', 'orders', '--group', 'billing', '--join')) if CONTROL else join()
[giver] = need('the streams to be shared', lambda: len(held := turn(stalled)) == 1 and held)
c.must('/v1/feeds/orders/move', {'from': giver, 'percent': 50, 'to': 1 - giver})
c.put('orders', keys('k', 100))
end = now() + 12
while now() < end:
    sleep(1) if CONTROL else turn(busy)
stream = c.must('/v1/groups/billing')['streams'][1 - giver]
assert stream['lag_changes'], 'the stream is not held'
verdict(not stream['waiting'], f'a stream has been held for 12 s with {stream["lag_changes"]} changes, and "waiting" is {stream["waiting"]}')
