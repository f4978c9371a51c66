"""After a restore, a group is moved to a whole feed's cursor of the lost history.

Control: the cursor is a stream's."""
from rig import *

c = Cluster(1).up()
c.table('orders', streams=1)
work = lambda: c.cli('tail', 'orders', '--group', 'billing', '--join', '--from', 'earliest', '--until-now', check=False)
c.put('orders', keys('kept', 100))
assert work().returncode == 0
c.back_up()
c.put('orders', keys('lost', 100))
cursor = c.must('/v1/feeds/orders/changes?from=earliest&until_now=true' + '&stream=0' * CONTROL)['cursor']
c.restore()
c.put('orders', keys('new', 100))
errors = c.cli('group', 'seek', 'billing', '--to', cursor, '--force', check=False).stderr or work().stderr
verdict('error' not in errors, f'a cursor that has seen 100 lost changes gets {errors or "no error"}')
