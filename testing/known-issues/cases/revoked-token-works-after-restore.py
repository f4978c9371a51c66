"""A token is revoked, and then an earlier backup is restored.

Control: it is revoked before the backup."""
from rig import *

c = Cluster(1, secure=True).up(orders=48)
token = c.token('search', '--read', 'orders')
read = lambda: c.call('/v1/feeds/orders/changes?wait=0s', token=token)[0]
assert read() == 200
if not CONTROL:
    c.back_up()
c.cli('token', 'revoke', 'search')
need('the refusal', lambda: read() == 401)
if CONTROL:
    c.back_up()
c.restore()
verdict((status := read()) == 200, f'after the restore, the revoked token gets {status}')
