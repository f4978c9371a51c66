"""A feed with four streams is made before the catalog knows its progress table, as under release 0.7.0. The stream with the records is read.

Control: the feed is made afterwards, and has the default streams."""
from rig import *
from rig import postgres

ROWS = 100
c = Cluster(1).up()
create = lambda *more: c.cli('feed', 'create', 'team', '--tables', 'shop.public.orders,shop.progress', *more)
if not CONTROL:
    c.table('shop.progress', 8192)
    c.table('shop.public.orders')
    create('--streams', '4')
postgres.follow(c, f'create table orders (id int primary key); insert into orders select generate_series(1, {ROWS})')
if CONTROL:
    create()
vouches = lambda change: change['table'] == 'shop.progress' and '"except":[]' in change['value']
need('a record', lambda: any(map(vouches, c.read_all('team'))))
for stream in range(1 if CONTROL else 4):
    changes = c.must(f'/v1/feeds/team/changes?stream={stream}&until_now=true')['changes']
    if any(map(vouches, changes)):
        before = changes[:list(map(vouches, changes)).index(True)]
        rows = sum(change['table'] == 'shop.public.orders' for change in before)
        verdict(rows < ROWS, f'the record came after {rows} of {ROWS} rows')
raise AssertionError('no stream has the record')
