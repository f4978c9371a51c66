"""All data folders go back with their inodes, as in a rollback of whole disks. A consumer resumes at an offset of the lost history.

Control: the operator names the restore."""
from datetime import datetime, timezone
from rig import *
from rig import kafka

c = Cluster().up(orders=1)
c.put('orders', keys('kept', 10))
c.stop()
for n in range(c.size):  # The originals are set aside, and the nodes run on in copies.
    sh('mv', c.data(n), f'snapshot{n}')
    sh('cp', '-a', '--sparse=always', f'snapshot{n}', c.data(n))
    sh(BRAID, 'node', 'accept-move', c.data(n))
taken = datetime.now(timezone.utc).isoformat()
c.up()
c.put('orders', keys('lost', 20))
c.stop()
for n in range(c.size):
    c.wipe(n)
    sh('mv', f'snapshot{n}', c.data(n))
    if CONTROL:
        sh(BRAID, 'node', 'restore', c.data(n), '--history', 'second', '--taken', taken)
c.up()
c.put('orders', keys('new', 50))
got, error = kafka.fetch(c, 'orders', 30)
verdict(not error and len(got) < 50, f'a consumer at offset 30 got {len(got)} of 50 new records, and the error {error}')
