"""A given-up node's folder is salvaged with --all, and put after the last change that both histories share has expired.

Control: nothing expires."""
from rig.salvage import *

c = Cluster(apart=True).up(orders=1)
start = c.cursor('orders')
c.put('orders', ['paid'], 'once')
sleep(2)  # Node 2 learns that it is committed.
lose(c, 'orders', 'lost', 'acknowledged')
file = salvage('orders', c.data(0), '--all')
if not CONTROL:
    c.cli('cluster', 'set', '--retention', '1s', '--force')
    need('the trim', lambda: c.read('orders', start)[1] == 'CURSOR_EXPIRED')
    c.cli('cluster', 'set', '--retention', '1d', '--force')
end = c.cursor('orders')
c.cli('put', 'orders', '--file', file, '--doubtful', 'save')
saved = [change['key'] for change in c.read_all('orders', start=end)]
assert 'lost' in saved, saved
verdict('paid' in saved, f'put has saved {saved}')
