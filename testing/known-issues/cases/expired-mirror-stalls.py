"""A MirrorMaker from Braid is down for longer than the retention, and its topic gets a record meanwhile.

Control: nothing expires."""
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, target = Cluster(1).up(), Broker()
kafka.create(c, 'orders', 1)
send = lambda value: kafka.send(kafka.producer(c), 'orders', kafka.keyed(['k'], value))
read = lambda topic: kafka.fetch(target, topic)[0]
has = lambda value: any(record.value() == value for record in read('braid.orders'))
send('first')
copier = mirror(c, target, 'kafka.offset.flush.interval.ms=1000')
need('its progress', lambda: any(b'orders' in record.key() for record in read('mm2-offsets.braid.internal')), 150, 2)
copier.stop()
send('meanwhile')
if not CONTROL:
    c.cli('cluster', 'set', '--retention', '2s', '--force')
    need('the expiry', lambda: kafka.fetch(c, 'orders', 1)[1])
    c.cli('cluster', 'set', '--retention', '1d', '--force')
send('later')
copier = mirror(c, target)
need('an error or the copy', lambda: copier.lines('TopicAuthorizationException') or has(b'later'), 120, 1)
copied = until(lambda: has(b'later'), 10)
states = [json.loads(record.value())['state'] for record in read('mm2-status.braid.internal') if record.key() == b'status-task-MirrorSourceConnector-0']
verdict(copier.alive() and 'FAILED' not in states and not copied, f'its task is {states[-1]}, and a later record is copied: {copied}')
