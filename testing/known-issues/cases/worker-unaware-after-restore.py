"""An HTTP worker has processed and committed changes that a restore gives up. It keeps running.

Control: the operator announces the restore."""
from rig import *

c = Cluster(1).up(orders=48)
worker = c.must('/v1/groups/billing/workers', {'feed': 'orders', 'from': 'earliest', 'session': '1h'})['worker']


def work():
    """Returns the keys of a page, or the code of an error."""
    if code(page := c.settle(f'/v1/feeds/orders/changes?group=billing&worker={worker}&wait=2s')):
        return [code(page)]
    c.must('/v1/groups/billing/checkpoints', page['commit'])
    return [change['key'] for change in page['changes']]


c.put('orders', ['kept'])
need('the first change', lambda: 'kept' in work())
c.back_up()
c.put('orders', ['lost'])
need('the change that will be lost', lambda: 'lost' in work())
c.restore()
if CONTROL:
    c.cli('cluster', 'recover', '--restored', '--force')
c.put('orders', ['new'])
got = need('a change or an error', work)
verdict('new' in got, f'after a lost change, the worker got {got}')
