"""A node is down while a change's retention runs out. After its start the change expires, but its value stays in the journal.

Control: the node stays up."""
from rig import *

SECRET = os.urandom(24).hex()
c = Cluster(1, retention='30s').up(orders=1)
c.put('orders', ['customer-17'], SECRET)
holders = lambda: [os.path.basename(path) for path in sh('grep', '-rlF', SECRET, c.data(0), check=False).stdout.split()]
assert holders()
sleep(6)  # Its history file is ended.
if not CONTROL:
    c.kill()
    sleep(35)
    c.up()
need('the change to expire', lambda: not any(name.startswith('history') for name in holders()) and not c.read_all('orders'))
until(lambda: not holders(), 4)
verdict(left := holders(), f'4 s after the change expired, its value is in {left}')
