"""A Kafka consumer starts after a backup, and processes records that its restore gives up. It keeps running, and joins its group anew.

Control: it is no member, and so keeps its own position."""
from rig import *
from rig import kafka

c = Cluster(1).up(orders=1)
c.back_up()
reader, seen = kafka.consumer(c, group_id='billing', enable_auto_commit=True, auto_commit_interval_ms=500, session_timeout_ms=10_000,
                              reconnect_backoff_max_ms=500), set()
reader.assign([kafka.TopicPartition('orders', 0, 0)]) if CONTROL else reader.subscribe(['orders'])


def follow():
    while True:
        if (record := reader.poll(.3)) is not None:
            seen.add(record.error().name() if record.error() else record.key().decode())


def process(key):
    c.put('orders', [key])
    need(key, lambda: key in seen)
    sleep(3)  # It commits.


background(follow)
process('lost')
c.kill()
sleep(15)
c.restore()
c.put('orders', ['new'])
until(lambda: seen & {'new', 'TOPIC_AUTHORIZATION_FAILED'}, 60)
verdict('new' in seen and 'TOPIC_AUTHORIZATION_FAILED' not in seen, f'the consumer has seen {sorted(seen)}')
