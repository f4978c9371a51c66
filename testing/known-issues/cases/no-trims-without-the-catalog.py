"""Six nodes may each keep 24 MB. Two of the catalog's are down while 150 MB are written to a healthy shard.

Control: only one is."""
import base64
from rig import *

c = Cluster(6, retention_size='24MB').up().in_threes()
c.table('orders', streams=12)  # One for each shard.
c.put('orders', keys('k', 200))
key = c.must('/v1/feeds/orders/changes?stream=11&until_now=true')['changes'][0]['key']
c.kill(*[0] if CONTROL else [0, 1])
for _ in range(250):
    c.must('/v1/tables/orders/changes', {'key': key, 'value': base64.b64encode(os.urandom(600_000)).decode()}, 4)
    sleep(.1)
kept = lambda: sum(float(line.split()[-1]) for line in c.must('/metrics', via=4).splitlines() if line.startswith('braid_history_stored_bytes')) / 1e6
until(lambda: kept() < 60, 20)
verdict(kept() >= 60, f'node 4 keeps {kept():.0f} MB of history')
