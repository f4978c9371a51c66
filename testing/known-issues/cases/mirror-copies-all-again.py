"""A MirrorMaker into Braid, with emit.checkpoints.enabled=false, starts again after retention has removed its progress.

Control: checkpoints stay on, and it fails at its start, as the manual says."""
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, source = Cluster(1).up(), Broker()
kafka.create(source, 'orders', 3)
kafka.send(kafka.producer(source), 'orders', kafka.keyed(keys('k', 1000)))
copied = lambda: len(c.read('kafka.orders')[0])
start = lambda: mirror(source, c, f'emit.checkpoints.enabled={json.dumps(CONTROL)}', 'offset.flush.interval.ms=1000')
copier = start()
need('the copy', lambda: copied() >= 1000)
need('its progress', lambda: any(b'orders' in record.key() for record in kafka.records(c, 'mm2-offsets.kafka.internal')))
copier.stop()
c.cli('cluster', 'set', '--retention', '5s', '--force')  # A day passes.
sleep(15)
need('the trim', lambda: not copied())
c.cli('cluster', 'set', '--retention', '1d', '--force')
copier = start()
until(lambda: copier.lines('TopicAuthorizationException') or copied() >= 1000, 60)
verdict(again := copied(), f'{again} of 1,000 records were saved a second time')
