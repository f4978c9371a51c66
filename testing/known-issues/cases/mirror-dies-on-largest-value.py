"""A MirrorMaker with its defaults copies from Braid, where one value has 1 MiB.

Control: it has 1,000,000 bytes."""
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, target = Cluster(1).up(documents=1), Broker()
c.put('documents', ['small'])
copier = mirror(c, target)
need('the first copy', lambda: kafka.records(target, 'braid.documents'))
c.put('documents', ['large'], 'x' * (1_000_000 if CONTROL else 1 << 20))
need('a copy or a failure', lambda: copier.lines('RecordTooLargeException') or len(kafka.records(target, 'braid.documents')) == 2)
verdict(failure := copier.lines('RecordTooLargeException'), failure[0] if failure else 'both values were copied')
