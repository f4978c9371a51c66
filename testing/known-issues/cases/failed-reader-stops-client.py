"""A reader polls in its onReady callback, and its feed is dropped. The client's writer and its other reader must go on.

Control: the callback hands the polling to another thread."""
from rig import *

c = Cluster(1).up(orders=64)
c.cli('feed', 'create', 'old', '--tables', 'orders')
seen = java('ReadyReader.java', c.servers(), CONTROL).result(120)[-1]
verdict('threw' in seen, seen)
