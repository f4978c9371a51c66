"""Two nodes raise the retention beside a forced recovery of the third, and stop to keep that. The operator goes back to them with `go-back`.

Control: the way back for a whole cluster."""
import shutil

from rig import *

MONTH_MILLIS = 30 * 86_400_000
c = Cluster(3, heap='256m', apart=True).up(orders=1)

c.cut(2)
c.recover(via=2, inside=True)
sleep(2)  # A recovery is dated to the second.
need('the new retention', lambda: c.cli('cluster', 'set', '--retention', '30d', via=0, check=False).returncode == 0)
c.heal(2)
need('a node to stop', lambda: c.death(0) or c.death(1))
c.kill()
if CONTROL:
    shutil.rmtree(c.data(2))
for node in 0, 1:
    Path(c.data(node), 'catalog').unlink() if CONTROL else Path(c.data(node), 'go-back').touch()
c.start(0, 1)
need('the nodes', lambda: c.status(0) and c.status(1))
if not CONTROL:
    c.recover('catalog', via=0, inside=True)
millis = need('the settings', lambda: c.status(0).get('settings'))['retention_millis']
verdict(millis != MONTH_MILLIS, f'the retention is {millis // 86_400_000} days, and they had acknowledged 30')
