"""Stock Kafka clients, on librdkafka."""
from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient

from .base import *

_clients = []  # None is ever closed: that can hang once it has been refused.


def _client(kind, cluster, settings):
    dotted = {name if callable(value) else name.replace('_', '.'): value for name, value in settings.items()}
    _clients.append(kind({'bootstrap.servers': cluster.kafka(), 'log_level': 0, **dotted}))
    return _clients[-1]


def producer(cluster, **settings):
    return _client(Producer, cluster, {'enable_idempotence': True, **settings})


def consumer(cluster, **settings):
    return _client(Consumer, cluster, {'group_id': 'none', 'enable_auto_commit': False, 'auto_offset_reset': 'earliest', **settings})


def partitions(cluster, topic, **settings):
    found = AdminClient({'bootstrap.servers': cluster.kafka(), 'log_level': 0, **settings}).list_topics(timeout=30).topics.get(topic)
    return found.partitions if found else {}


def client_on(cluster, topic, node, prefix='client'):
    """Returns a client.id that Braid sends to the given node."""
    return next(name for i in range(200) if partitions(cluster, topic, **{'client.id': (name := f'{prefix}{i}')})[0].leader == node)


def outcomes(sender, topic, records, seconds=60):
    """Sends records, each a dict of arguments for produce. Returns None or an error's name for each that was answered in time."""
    answers = []
    for record in records:
        sender.produce(topic, on_delivery=lambda error, _: answers.append(error and error.name()), **record)
    sender.flush(seconds)
    return answers
