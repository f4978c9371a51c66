"""A MirrorMaker into Braid starts again after retention has removed its progress.

Control: nothing is removed."""
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, source = Cluster(1).up(), Broker()
kafka.create(source, 'orders', 3)
kafka.send(kafka.producer(source), 'orders', kafka.keyed(keys('k', 1000)))
copied = lambda: len(c.read('kafka.orders')[0])
start = lambda: mirror(source, c, 'offset.flush.interval.ms=1000')
copier = start()
need('the copy', lambda: copied() >= 1000)
need('its progress', lambda: any(b'orders' in record.key() for record in kafka.records(c, 'mm2-offsets.kafka.internal')))
copier.stop()
if not CONTROL:
    c.cli('cluster', 'set', '--retention', '5s', '--force')  # A day passes.
    sleep(15)
    need('the trim', lambda: not copied())
    c.cli('cluster', 'set', '--retention', '1d', '--force')
before = copied()
kafka.send(kafka.producer(source), 'orders', kafka.keyed(['later']))
copier = start()
need('an error or a copy', lambda: copier.lines('TopicAuthorizationException') or copied() > before)
verdict(refusal := copier.lines('TopicAuthorizationException'), refusal[0] if refusal else 'it went on')
