"""reports.py SERVERS TOPIC [SETTING=VALUE ...]

Writes each line of KEY VALUE [PARTITION], and prints VALUE OFFSET or VALUE failed for it. An empty line flushes.
"""
import sys
from confluent_kafka import Producer

servers, topic, *settings = sys.argv[1:]
producer = Producer({"bootstrap.servers": servers, **dict(setting.split("=") for setting in settings)})


def report(error, message):
    print(message.value().decode(), "failed" if error else message.offset(), flush=True)


for line in sys.stdin:
    if line.isspace():
        producer.flush()
    else:
        key, value, *partition = line.split()
        producer.produce(topic, key=key, value=value, partition=int(partition[0]) if partition else -1, on_delivery=report)
        producer.poll(0)
producer.flush()
