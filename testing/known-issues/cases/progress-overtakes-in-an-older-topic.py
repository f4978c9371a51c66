"""A feed with four streams is made before the catalog knows its progress table, as under release 0.7.0. A Kafka consumer reads its topic.

Control: the feed is made afterwards, and has the default streams."""
from rig import *
from rig import kafka, postgres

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
reader, count = kafka.consumer(c, enable_partition_eof=True), len(kafka.partitions(c, 'team'))
reader.subscribe(['team'])
records, error = kafka.consume(reader, count)
assert not error, error
record = next(each for each in records if b'"except":[]' in each.value())
rows = sum(each.partition() == record.partition() and each.offset() < record.offset() and b'"after"' in each.value() for each in records)
verdict(rows < ROWS, f'the record came after {rows} of {ROWS} rows')
