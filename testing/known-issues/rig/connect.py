"""A Kafka broker and MirrorMaker."""
import json

from . import kafka
from .base import *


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
