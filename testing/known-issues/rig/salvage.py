"""Loses acknowledged writes in a forced recovery, and salvages them."""
from rig import *


def lose(cluster, table, key, value):
    """Nodes 0 and 1 acknowledge a write without node 2, and die. Node 2 is recovered. The cluster must run its nodes apart."""
    cluster.cut(2)
    cluster.wait('available', via=0)
    cluster.put(table, [key], value, via=0)
    cluster.kill(0, 1)
    cluster.heal(2)
    cluster.recover(via=2)
    cluster.wait('available', via=2)


def salvage(table, *sources):
    """Returns the name of a file with the table's changes."""
    Path('salvaged.jsonl').write_text(sh(BRAID, 'node', 'salvage', *sources, '--table', table).stdout)
    return 'salvaged.jsonl'
