"""A recovery loses a key's value, and the key is written anew. After a second recovery the lost value is put with --doubtful save.

Control: there is no second recovery, and put refuses the file."""
from rig.salvage import *

c = Cluster(apart=True).up(orders=1)
lose(c, 'orders', 'stock', 'older')
c.start(0, 1).wait()
file = salvage('orders', *c.files(0, 'lost.'))
c.put('orders', ['stock'], 'newer')
if not CONTROL:
    lose(c, 'orders', 'other', 'lost too')
put = c.cli('put', 'orders', '--file', file, '--doubtful', 'save', check=False)
assert put.returncode == 0 or '--outdated' in put.stderr, put.stderr
values = [change['value'] for change in c.read_all('orders') if change['key'] == 'stock']
verdict(values == ['newer', 'older'], f'the key has had {values}')
