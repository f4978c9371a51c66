"""Half the shards lose their majority, and eight plain Kafka producers start to send to one table there.
Another producer of their node sends records of 100 KB to a table of a healthy shard.

Control: the eight do not start."""
from rig import *
from rig import kafka

c, tables = Cluster(6, heap='256m', cluster_shards=6).up(), keys('t', 12)
for table in tables:
    c.table(table, 1, streams=1)
c.kill(4, 5)


def takes_writes(table):
    return c.call(f'/v1/tables/{table}/changes', changes(['a']), 0, timeout=4)[0] == 200


def is_sent_to_node_0(client):
    try:
        return [partition.leader for partition in kafka.partitions(c, healthy, **{'client.id': client}).values()] == [0]
    except kafka.KafkaException:
        return False


def saved(producer, size, seconds):
    return kafka.outcomes(producer, healthy, [{'key': 'k', 'value': os.urandom(size)}], seconds)


need('the deaths to be noticed', lambda: c.status(0).get('available') is False)
working = need('a healthy table', lambda: list(itertools.compress(tables, together(takes_writes, tables))))
healthy, stuck = working[0], next(table for table in tables if table not in working)
clients = filter(is_sent_to_node_0, (f'client{i}' for i in itertools.count()))
large, small = (kafka.producer(c, client_id=next(clients), enable_idempotence=False, linger_ms=0) for _ in range(2))
need('a first large record', lambda: saved(large, 100_000, 60) == [None])
need('a first small record', lambda: saved(small, 100, 60) == [None])

Path('records').write_text(''.join(f'k{i % 50}:{os.urandom(500).hex()}\n' for i in range(10_000)))
for client in list(itertools.islice(clients, 0 if CONTROL else 8)):
    Program('kcat', 'kcat', '-b', c.kafka(0), '-P', '-t', stuck, '-K:', '-X', f'client.id={client}', '-X', 'linger.ms=200', '-l', 'records')
if not until(lambda: not saved(large, 100_000, 12), 10, pause=1):
    verdict(False, 'each record of 100 KB for a healthy shard was answered within 12 s')
# A small record tells the bug from a slow machine.
overtaken = saved(small, 100, 5) == [None] and large.flush(2) > 0
verdict(overtaken, f'a record of 100 KB for a healthy shard got no answer in 12 s, and a later small one {"overtook" if overtaken else "did not overtake"} it')
