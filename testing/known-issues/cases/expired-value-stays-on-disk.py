"""The retention is lowered below a change's age. The change expires, but its value stays in the journal.

Control: the retention is that short from the start."""
from rig import *

SECRET = os.urandom(24).hex()
c = Cluster(1, retention='40s' if CONTROL else '200s').up(orders=1)
c.put('orders', ['customer-17'], SECRET)
holders = lambda: [os.path.basename(path) for path in sh('grep', '-rlF', SECRET, c.data(0), check=False).stdout.split()]
assert holders()
if not CONTROL:
    sleep(70)  # Its history file is ended after 25 s, and ages from then on.
    c.cli('cluster', 'set', '--retention', '40s', '--force')
need('the change to expire', lambda: not any(name.startswith('history') for name in holders()) and not c.read_all('orders'))
until(lambda: not holders(), 3)
verdict(left := holders(), f'3 s after the change expired, its value is in {left}')
