"""`tail --group` follows a group that is behind, while the feed is resized twice.

Control: it is resized once, to the same number of streams."""
import subprocess
from rig import *

c = Cluster(1).up()
c.table('orders', 1200, streams=5)
c.cli('tail', 'orders', '--group', 'billing', '--join', '--from', 'earliest', '--until-now')
writer = Writer(c, 'orders', [0])
writer.megabytes(20, 1000)
tail = Program('tail', *c.command('tail', 'orders', '--group', 'billing', '--json'), stdout=subprocess.PIPE)
got = [json.loads(tail.stdout.readline())]  # Its output is then not read for a while, as under less.
for streams in (7, 7) if CONTROL else (6, 7):
    c.must('/v1/feeds/orders/resize', {'streams': streams})
    assert writer.write(1000, 20)
assert writer.write(1000, 20)
background(lambda: [got.append(json.loads(line)) for line in tail.stdout])


def gaps():
    """Counts the changes that were passed over for later ones of their partition."""
    seen = list(got)
    return sum({change['partition']: change['sequence'] for change in seen}.values()) - len(seen)


need('all changes or a gap', lambda: len(got) == writer.saved or gaps() > 0)
verdict(gaps() > 0, f'tail --group passed over {gaps()} changes')
