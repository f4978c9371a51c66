"""A Java producer sends a value that is over Braid's limit, and a small record gets into the same batch.

Control: it pauses between the two."""
from rig import *

c = Cluster(1).up(orders=1)
[seen] = [line for line in java('LargeValue.java', c.kafka(), CONTROL, classpath=jars('kafka')).result(200) if line.startswith('outcome: ')]
verdict('no answer' in seen, seen)
