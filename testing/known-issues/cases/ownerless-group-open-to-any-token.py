"""A token with no right on a feed throws a worker out of a group from before the cluster was secured.

Control: the group is made afterwards."""
from rig import *

c = Cluster(1).up(payroll=48, clicks=48)
if not CONTROL:
    c.must('/v1/feeds/payroll/changes?group=billing&stream=0&wait=0s')
c.stop()
c = Cluster(1, secure=True).up()
team, other = c.token('billing', '--read', 'payroll'), c.token('tracker', '--write', 'clicks')
worker = c.must('/v1/groups/billing/workers', {'feed': 'payroll', 'session': '1h'}, token=team)['worker']
shown = worker in str(c.call('/v1/groups/billing', token=other))
c.call(f'/v1/groups/billing/workers?worker={worker}', method='DELETE', token=other)
expelled = code(c.call(f'/v1/feeds/payroll/changes?group=billing&worker={worker}&wait=0s', token=team)[1]) == 'FENCED'
verdict(shown or expelled, f"a token that may only write clicks saw the worker's id: {shown}; and threw it out: {expelled}")
