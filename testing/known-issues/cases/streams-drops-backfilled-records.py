"""One producer writes the sales of 14 hours to a hashed table, in the order of their timestamps.
Kafka Streams counts them in windows with ten minutes' grace.

Control: the table is pinned."""
from rig import *
from rig import kafka

SALES = 100_000
c = Cluster(1).up()
kafka.create(c, 'results', 6)
if CONTROL:
    kafka.create(c, 'sales', 6)
else:
    c.table('sales', streams=6)
latest = int(time.time() * 1000)
kafka.send(kafka.producer(c), 'sales', [{'key': f'store{n % 60}', 'value': 'v', 'timestamp': latest - (SALES - n) * 500} for n in range(SALES)])
java('Shop.java', c.kafka(), 'state', classpath=jars('kafka'))
offsets, everywhere = kafka.consumer(c, group_id='shop'), [kafka.TopicPartition('sales', number) for number in kafka.partitions(c, 'sales')]
need('the program to count all', lambda: sum(max(0, each.offset) for each in offsets.committed(everywhere, 30)) == SALES, 150)
counted = sum({change['key']: int(change['value']) for change in c.read_all('results')}.values())
verdict(counted < SALES, f'the windows add up to {counted} of {SALES} records')
