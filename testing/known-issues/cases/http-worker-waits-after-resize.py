"""A feed grows from 400 streams to 600 under the HTTP worker of docs/http.md.

Control: no resize."""
from rig import *

c = Cluster().up()
c.table('orders', 40_000, streams=400)
acknowledged, got = {}, {}


def work():
    worker = c.must('/v1/groups/billing/workers', {'feed': 'orders'})['worker']
    while True:
        page = c.must(f'/v1/feeds/orders/changes?group=billing&worker={worker}&wait=2s')
        for change in page['changes']:
            got.setdefault(change['key'], now())
        c.must('/v1/groups/billing/checkpoints', page['commit'])


def longest_wait(seconds):
    acknowledged.clear()
    end = now() + seconds
    while now() < end:
        c.must('/v1/tables/orders/changes', changes(written := keys(f'{now()}-', 20)))
        acknowledged.update(dict.fromkeys(written, now()))
        sleep(.1)
    need('the worker to get all', lambda: all(key in got for key in acknowledged))
    return max(got[key] - at for key, at in acknowledged.items())


background(work)
if not until(lambda: say(wait := longest_wait(4)) or wait < .5, 40):
    verdict(False, 'the worker waited long even before the resize, as on a busy machine')
if not CONTROL:
    c.must('/v1/feeds/orders/resize', {'streams': 600})
verdict((longest := longest_wait(8)) > 2, f'the longest wait was {longest:.1f} s')
