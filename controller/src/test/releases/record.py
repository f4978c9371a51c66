"""Records the disks of a cluster of 0.4.0, for TestCluster.loadDisks. The argument names the story.

Run it in an empty folder, under `unshare --net`, with PYTHONPATH=testing/known-issues and RIG_JAR naming the jar of an installed 0.4.0."""
import zipfile
from rig import *


def begin(size):
    c = Cluster(size, retention='36500d').up(orders=48)
    c.put('orders', keys('first', 100))
    return c


def recover(c, *survivors):
    sleep(1)
    c.kill()
    c.start(*survivors)
    need('the survivors', lambda: all(map(c.status, survivors)))
    sleep(3)
    c.recover(via=survivors[0])
    c.wait('available')


def await_copies(c, count):
    need('the copies', lambda: all(len(shard['replicas']) == count and not shard['moving_to'] for shard in c.status()['shards']))


def twice():
    """Node 1 is recovered alone, makes tables and goes down. Then node 0 is recovered, makes another, and is joined by node 2."""
    c = begin(3)
    recover(c, 1)
    for number in range(30):
        c.table(f'abandoned{number}', 1)
    c.put('orders', keys('abandoned', 100))
    recover(c, 0)
    c.table('newer', 48)
    c.put('newer', keys('newer', 100))
    c.put('orders', keys('recovered', 100))
    c.start(2)
    await_copies(c, 2)
    return c


def once():
    """Node 0 is recovered alone, after the two others have recorded it as absent."""
    c = begin(3)
    c.kill(0)
    sleep(11)
    recover(c, 0)
    c.put('orders', keys('recovered', 100))
    return c


def with_table():
    """The same, and it then makes a table."""
    c = once()
    c.table('newer', 48)
    return c


def founders():
    """All is recovered on nodes 3 to 5, without the three others."""
    c = begin(6)
    recover(c, 3, 4, 5)
    await_copies(c, 3)
    c.put('orders', keys('recovered', 100))
    return c


def unreleased():
    """RIG_JAR is of a build from before 0.4.0, whose pieces lack the fields for timestamps and packing."""
    return begin(1)


story = sys.argv[1]
cluster = {'recovered-twice': twice, 'recovered-once': once, 'recovered-with-table': with_table, 'recovered-founders': founders,
           'unreleased': unreleased}[story]()
sleep(1)
cluster.stop()
with zipfile.ZipFile(Path(__file__).with_name(f'0.4.0-{story}.zip'), 'w', zipfile.ZIP_DEFLATED) as archive:
    for node in range(cluster.size):
        for file in cluster.files(node, ''):
            archive.write(file, f'{node}/{Path(file).name}')
