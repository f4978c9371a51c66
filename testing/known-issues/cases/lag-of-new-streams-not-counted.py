"""A group's workers stop, and its feed is then resized. Changes come to the new streams.

Control: the resize comes before they stop."""
from rig import *

c = Cluster(1).up()
c.table('orders', 1200, streams=1)
far = [key for key, saved in zip(keys('k', 400), c.put('orders', keys('k', 400))) if saved['partition'] >= 400]
resize = lambda: c.must('/v1/feeds/orders/resize', {'streams': 4})
if CONTROL:
    resize()
c.cli('tail', 'orders', '--group', 'billing', '--join', '--from', 'earliest', '--until-now')
need('the group to be measured', lambda: 'braid_group_lag_changes{' in c.must('/metrics'))
sleep(10)  # The group's coordinator has gone.
if not CONTROL:
    resize()
c.put('orders', far)
until(lambda: c.metric('braid_group_lag_changes{') == len(far), 30, 2)
lag = c.metric('braid_group_lag_changes{')
assert c.must('/v1/groups/billing')['lag_changes'] == len(far)
verdict(lag < len(far), f'{len(far)} changes wait, and the metric says {lag:.0f}')
