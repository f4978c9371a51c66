"""A Kafka broker, MirrorMaker, and the manual's Debezium recipe."""
import json, sqlite3

from . import kafka
from .base import *
from .postgres import Postgres

EXAMPLES = ROOT / 'frontends/kafka/examples'


def _properties(name, *lines):
    Path(name).write_text('\n'.join(lines) + '\n')
    return name


class Broker:
    def __init__(self):
        settings = _properties(
            'kafka.properties', 'node.id=0', 'process.roles=broker,controller', f'listeners=PLAINTEXT://{self.kafka()},CONTROLLER://127.0.0.1:9093',
            'controller.listener.names=CONTROLLER', 'controller.quorum.voters=0@127.0.0.1:9093', 'log.dirs=kafka',
            'log.cleaner.dedupe.buffer.size=2000000', 'log.index.size.max.bytes=100000', 'offsets.topic.num.partitions=1',
            'offsets.topic.replication.factor=1', 'group.initial.rebalance.delay.ms=0')
        java('kafka.tools.StorageTool', 'format', '--cluster-id=MkU3OEVBNTcwNTJENDM2Qg', f'--config={settings}', classpath=jars('kafka')).result(60)
        broker = java('kafka.Kafka', settings, classpath=jars('kafka'))
        need('the Kafka broker', lambda: broker.lines('Kafka Server started'))

    def kafka(self):
        return '127.0.0.1:9092'


def mirror(source, target, *lines):
    """Runs MirrorMaker as docs/kafka.md says. A topic T becomes kafka.T or braid.T."""
    a, b = ('kafka', 'braid') if isinstance(source, Broker) else ('braid', 'kafka')
    alone = [f'{kind}replication.factor=1' for kind in
             ('', 'checkpoints.topic.', 'heartbeats.topic.', 'offset-syncs.topic.', 'offset.storage.', 'status.storage.', 'config.storage.')]
    settings = _properties('mirror.properties', f'clusters={a},{b}', f'{a}.bootstrap.servers={source.kafka()}', f'{b}.bootstrap.servers={target.kafka()}',
                           f'{a}->{b}.enabled=true', 'plugin.discovery=service_load', f'sync.topic.configs.enabled={json.dumps(b == "kafka")}', *alone, *lines)
    return java('org.apache.kafka.connect.mirror.MirrorMaker', settings, classpath=jars('connect'))


class Recipe:
    """Copies one table of PostgreSQL through Debezium and Braid into SQLite, with the example files."""

    def __init__(self, cluster, table, sql):
        self.table, self.topic, self.postgres = table, f'shop.public.{table}', Postgres()
        self.postgres.sql(sql)
        worker = _properties('worker.properties', (EXAMPLES / 'worker.properties').read_text(), f'bootstrap.servers={cluster.kafka()}',
                             'listeners=http://127.0.0.1:8083', 'plugin.discovery=service_load')
        self.connect = java('org.apache.kafka.connect.cli.ConnectStandalone', worker, EXAMPLES / 'debezium.properties', classpath=jars('connect'))
        need('the topic', lambda: kafka.partitions(cluster, self.topic))
        self.replica = Program('replica', sys.executable, '-B', EXAMPLES / 'replica.py', cluster.kafka(), 'copy.db', self.topic)
        need('the snapshot', lambda: self.stopped() or self.copy())

    def stopped(self):
        """Returns whether a program of the recipe has given up, and so told its user."""
        return not self.replica.alive() or not self.connect.alive() or bool(self.connect.lines('Task is being killed'))

    def source(self):
        return self._sorted(self.postgres.sql(f'select row_to_json(t) from {self.table} t').splitlines())

    def copy(self):
        try:
            return self._sorted(row for row, in sqlite3.connect('file:copy.db?mode=ro', uri=True, timeout=20).execute('select row from rows'))
        except sqlite3.OperationalError:
            return []

    @staticmethod
    def _sorted(rows):
        return sorted(json.dumps(json.loads(row), sort_keys=True) for row in rows)
