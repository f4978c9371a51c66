"""A MirrorMaker into Braid keeps topics' names, writes nothing to its source, and has no checkpoints.
It starts again after retention has removed its progress.

Control: it has checkpoints, and so is refused."""
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, source = Cluster(1).up(), Broker()
kafka.create(source, 'orders', 1)
kafka.send(kafka.producer(source), 'orders', kafka.keyed(keys('k', 1000)))
copied = lambda: len(c.read('orders')[0])
has_progress = lambda: any(b'orders' in record.key() for record in kafka.records(c, 'mm2-offsets.kafka.internal'))
start = lambda: mirror(
    source, c, 'offset.flush.interval.ms=1000', 'replication.policy.class=org.apache.kafka.connect.mirror.IdentityReplicationPolicy',
    'offset-syncs.topic.location=target', 'braid->kafka.emit.heartbeats.enabled=false', f'emit.checkpoints.enabled={str(CONTROL).lower()}')
copier = start()
need('the copy', lambda: copied() >= 1000)
need('its progress', has_progress)
copier.stop()
c.cli('cluster', 'set', '--retention', '5s', '--force')  # A day passes.
sleep(15)
need('the trim', lambda: not copied() and not c.read_all('mm2-offsets.kafka.internal'))
c.cli('cluster', 'set', '--retention', '1d', '--force')
before = copied()
copier = start()
need('an error or a copy', lambda: copier.lines('TopicAuthorizationException') or copied() > before)
verdict(again := copied() - before, f'{again} records were copied a second time')
