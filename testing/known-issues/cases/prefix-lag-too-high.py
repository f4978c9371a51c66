"""A group on a prefix feed has one change to do. Its partition also has changes of another prefix.

Control: it has no others."""
from rig import *

c = Cluster(1).up()
c.table('stock', 1, partition_by='prefix:/')
c.must('/v1/feeds', {'name': 'mine', 'tables': ['stock'], 'prefixes': ['mine/']})
c.cli('tail', 'mine', '--group', 'search', '--join', '--from', 'earliest', '--until-now')
c.put('stock', ['mine/1'] + ([] if CONTROL else keys('theirs/', 10)))
lag = sum(stream['lag_changes'] for stream in c.must('/v1/groups/search')['streams'])
verdict(lag != 1, f'with one change to do, the lag is {lag}')
