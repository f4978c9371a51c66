"""Connections that show no token fill the HTTP port of a secured node. A client with a token then connects.

Control: they fill half of it."""
import contextlib
from rig import *

c = Cluster(1, secure=True, max_connections=100).up(orders=48)
strangers = []
for _ in range(50 if CONTROL else 120):
    with contextlib.suppress(OSError):
        strangers.append(c.socket())
assert len(strangers) > 0
answers = {c.call('/v1/tables')[0] for _ in range(3)}
verdict(200 not in answers, f'beside {len(strangers)} connections without a token, the admin gets the statuses {answers}')
