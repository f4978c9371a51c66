"""One partition's history has 1,500 values of 1 MB that compress well, each written together with a small change. A reader asks for three.

Control: no small changes."""
import base64
from rig import *

c = Cluster(1, heap='1g').up(documents=1024)
key_of = {saved['partition']: key for key, saved in zip(keys('k', 300), c.put('documents', keys('k', 300)))}
small, large, other = sorted(key_of)[:3]  # Three partitions of one shard.
body = changes([key_of[small]] * (not CONTROL)) + changes([key_of[large]], json.dumps([0] * 333_000))
for _ in range(1500):
    c.must('/v1/tables/documents/changes', body)
for _ in range(8):  # After these, those changes are history.
    c.put('documents', [key_of[other]], base64.b64encode(os.urandom(600_000)).decode())
sleep(2)
assert c.running()
tail = Program('tail', *c.command('tail', 'documents', '--partition', large, '--from', 'earliest', '--limit', 3, '--json'))
need('the end of the read', lambda: not tail.alive() or c.death(0))
death = until(lambda: c.death(0), 3)
assert 'OutOfMemoryError' in death if death else tail.returncode == 0, death
verdict(death, death or 'the read gave its changes, and the node lives')
