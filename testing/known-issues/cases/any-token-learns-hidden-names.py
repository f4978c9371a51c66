"""A token that may only write one table asks for other tables and feeds by their numbers.

Control: it asks only for its own."""
from rig import *

c = Cluster(1, secure=True).up(clicks=48, payroll=48)
c.must('/v1/feeds', {'name': 'audit-of-acme', 'tables': ['payroll']})
token = c.token('tracker', '--write', 'clicks')
numbers = [1] if CONTROL else [1, 2, 3, 65536, 65537]  # Tables count from 1, and feeds from 65,536.
answers = ' '.join(java('Names.java', c.servers(), *numbers, env={**os.environ, 'BRAID_TOKEN': token}).result(90))
learnt = [name for name in ('payroll', 'audit-of-acme') if name in answers]
verdict(learnt, f'the token learnt the hidden names {learnt}')
