"""After a long stop, every node's file asks for a longer retention. The nodes that start first delete history by the old one.

Control: the files asked for it from the beginning."""
from rig import *

c = Cluster(6, heap='300m', retention='7d' if CONTROL else '16s').up(orders=48)
c.put('orders', keys('k', 600))
sleep(5)
c.stop()
sleep(14)
c.settings['retention'] = '7d'
c.start(0, 1, 2)
sleep(12)
c.start(3, 4, 5).wait()
left = len(c.read_all('orders'))
verdict(left < 600, f'all six files say 7d, and {left} of 600 changes are left')
