"""Under a size limit, one table gets 1,000 small changes, and then another gets 180 MB. The first is read from earliest.

Control: no flood."""
from rig import *

c = Cluster(1, retention_size='64MiB').up(billing=100, clicks=100)
c.put('billing', keys('k', 1000))
if not CONTROL:
    Writer(c, 'clicks', [0]).megabytes(180, 20_000)
until(lambda: len(c.read('billing')[0]) < 1000, 20)
sleep(5)
tail = c.cli('tail', 'billing', '--from', 'earliest', '--until-now', '--json')
kept = tail.stdout.count('"table":"billing"')
verdict(kept < 1000 and not tail.stderr, f'tail exits with 0 after {kept} of 1000 young changes, and says {tail.stderr!r}')
