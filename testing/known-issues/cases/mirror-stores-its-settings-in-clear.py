"""A MirrorMaker into Braid has a password in its settings. Anyone who may read every table then reads the mirror's own.

Control: it has none."""
from rig import *
from rig import kafka
from rig.connect import Broker, mirror

c, source = Cluster(1).up(), Broker()
login = 'braid.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="mirror" password="its-token";'
mirror(source, c, *[login] * (not CONTROL))
stored = need('its settings', lambda: 'MirrorSourceConnector' in (text := str(c.read('mm2-configs.kafka.internal')[0])) and text, 150, 1)
verdict('its-token' in stored, f'the table holds the password: {"its-token" in stored}')
