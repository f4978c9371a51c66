"""A Kafka record has an event time in 1965, and a consumer reads it.

Control: 1975."""
from rig import *
from rig import kafka

c = Cluster(1).up(people=1)
kafka.outcomes(kafka.producer(c), 'people', [{'key': 'ann', 'value': 'born', 'timestamp': 157_766_400_000 * (1 if CONTROL else -1)}])
kcat = Program('kcat', 'kcat', '-b', c.kafka(), '-C', '-t', 'people', '-e')
need('the end of the read', lambda: not kcat.alive() or c.death(0))
death = until(lambda: c.death(0), 3)
assert (cause := c.nodes[0].lines('Invalid message timestamp')) or not death, death
verdict(death, f'the node ended: {cause[0]}' if death else 'the node lives')
