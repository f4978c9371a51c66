"""Under retention.size, one key's flood gets its shard trimmed. The partition's other shards keep their older changes.

Control: no flood."""
from rig import *
from rig import kafka

c = Cluster(1, retention_size='64MiB').up()
c.table('orders', 4096, streams=1)
c.put('orders', keys('quiet', 100))
sender, watcher = kafka.producer(c), kafka.consumer(c)


def flood():
    kafka.send(sender, 'orders', [{'key': 'busy', 'value': os.urandom(50_000)} for _ in range(100)])
    return watcher.get_watermark_offsets(kafka.TopicPartition('orders', 0), 20)[0] > 0


if not CONTROL:
    until(flood, 40)
sleep(15)  # The last trim is over.
by_kafka = sum(record.key().startswith(b'quiet') for record in kafka.records(c, 'orders'))
by_http = sum(change['key'].startswith('quiet') for change in c.read_all('orders'))
verdict(by_kafka < by_http, f'of 100 early changes, HTTP reads {by_http} from earliest, and a Kafka consumer {by_kafka}')
