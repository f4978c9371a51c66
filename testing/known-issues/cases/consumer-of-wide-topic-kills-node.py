"""One Java consumer catches up on 900 MB in a topic of 1,024 partitions. The node has a heap of 512 MB.

Control: 32 partitions."""
from rig import *

c = Cluster(1).up()
c.table('orders', 4096, streams=32 if CONTROL else 1024)
Writer(c, 'orders', [0]).megabytes(900)
reader = java('SlowConsumer.java', c.kafka(), 100, 250, classpath=jars('kafka'))
death = until(lambda: c.death(0), 30)
assert 'OutOfMemoryError' in death if death else reader.lines('poll '), death
verdict(death, death or 'the node lives')
