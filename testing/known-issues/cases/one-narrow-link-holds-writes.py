"""Under 1 MB of writes a second, only the link between two nodes narrows to 1 Mbit/s. Each pair of nodes has its turn.

Control: it keeps 1 Gbit/s."""
from rig import *

c = Cluster(apart=True, cluster_shards=6).up(orders=48)
writer = java('Steady.java', c.servers())
waits = lambda: [int(line.split()[1]) / 1000 for line in writer.lines('wait ')]
need('writes', lambda: len(waits()) > 9)
warm = len(waits())


def longest_small_write(node):
    longest, end = 0, now() + 20
    while (began := now()) < end:
        c.call('/v1/tables/orders/changes', changes(keys('small', 30)), node, timeout=12)
        longest = max(longest, now() - began)
        sleep(.3)
    return longest


for pair in (0, 1), (1, 2), (2, 0):
    for one, other in pair, pair[::-1]:
        sh(*c.inside(one), 'tc', '-batch', '-', input=f'''qdisc add dev eth0 root handle 1: htb default 1
            class add dev eth0 parent 1: classid 1:1 htb rate 10gbit quantum 60000 burst 1m cburst 1m
            class add dev eth0 parent 1: classid 1:2 htb rate 10gbit quantum 60000
            qdisc add dev eth0 parent 1:2 tbf rate {'1gbit' if CONTROL else '1mbit'} burst 4kb limit 200kb
            filter add dev eth0 parent 1: protocol ip u32 match ip dst {c.host(other)}/32 flowid 1:2\n''')
    http, library = max(together(longest_small_write, range(3))), max(waits()[warm:])
    if max(http, library) > 3:
        break
    for node in pair:
        sh(*c.inside(node), 'tc', 'qdisc', 'del', 'dev', 'eth0', 'root')
assert writer.alive(), writer.lines()[-10:]
verdict(max(http, library) > 3, f'the library waited {library:.1f} s, and a small HTTP write {http:.1f} s')
