"""Stock Kafka clients, on librdkafka. `cluster` is Braid's or a Kafka broker."""
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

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


def create(cluster, topic, partitions):
    _client(AdminClient, cluster, {}).create_topics([NewTopic(topic, partitions, 1)])[topic].result(60)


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


def send(sender, topic, records):
    answers = outcomes(sender, topic, records)
    assert answers == [None] * len(records), f'{len(answers)} of {len(records)} records were answered, with {set(answers)}'


def keyed(keys, value='v'):
    return [{'key': key, 'value': value} for key in keys]


def consume(reader, ends, seconds=60):
    """Polls until so many partitions have ended, or until an error. Returns the records, and the error's name, if any."""
    records, ended, end = [], set(), now() + seconds
    while len(ended) < ends:
        assert now() < end, f'only {len(ended)} of {ends} partitions were read to their end'
        if (message := reader.poll(.2)) is None:
            continue
        if not message.error():
            records.append(message)
        elif message.error().name() == '_PARTITION_EOF':
            ended.add(message.partition())
        elif not message.error().name().startswith(('_TRANSPORT', '_ALL_BROKERS')):
            return records, message.error().name()
    return records, None


def fetch(cluster, topic, offset=OFFSET_BEGINNING):
    """Reads every partition from an offset to its end."""
    numbers, reader = partitions(cluster, topic), consumer(cluster, enable_partition_eof=True, fetch_wait_max_ms=50)
    reader.assign([TopicPartition(topic, number, offset) for number in numbers])
    try:
        return consume(reader, len(numbers))
    finally:
        reader.unassign()


def records(cluster, topic):
    got, error = fetch(cluster, topic)
    assert not error, f'reading {topic} ended with {error}'
    return got
