"""Braid refuses the changelogs of Kafka Streams, so a join runs without them. A second instance starts, and takes tasks with no state.

Control: no second instance."""
from rig import *
from rig import kafka

c = Cluster(1).up()
for topic in 'sales', 'customers', 'results':
    kafka.create(c, topic, 6)
sender = kafka.producer(c)
kafka.send(sender, 'customers', kafka.keyed(keys('c', 1000), 'name'))
instance = lambda folder: java('Shop.java', c.kafka(), 'join', folder, classpath=jars('kafka'))


def unmatched(round):
    kafka.send(sender, 'sales', kafka.keyed(keys('c', 1000), round))
    results = lambda: {change['key']: change['value'] for change in c.read_all('results') if change['value'].startswith(round)}
    need('all results', lambda: len(results()) == 1000)
    return list(results().values()).count(f'{round} null')


instance('first')
unmatched('warm-up')
assert unmatched('before') == 0
sleep(3)  # It commits.
if not CONTROL:
    second = instance('second')
    need('the second instance to have tasks', lambda: second.lines('Restored and ready to run'))
verdict(missed := unmatched('after'), f'{missed} of 1,000 sales found no customer')
