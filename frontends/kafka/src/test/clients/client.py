"""client.py produce|consume SERVERS TOPIC, with the lines that StockClient describes."""
import sys
from confluent_kafka import Consumer, KafkaException, Producer

role, servers, topic = sys.argv[1:]
if role == "produce":
    failures = []
    producer = Producer({"bootstrap.servers": servers, "enable.idempotence": True, "compression.type": "zstd"})
    for line in sys.stdin:
        key, value = line.split()
        producer.produce(topic, key=key, value=value, on_delivery=lambda error, _: error and failures.append(error))
        producer.poll(0)
    producer.flush()
    sys.exit(str(failures[0]) if failures else 0)

consumer = Consumer({"bootstrap.servers": servers, "group.id": topic, "auto.offset.reset": "earliest"})
consumer.subscribe([topic])
while True:
    message = consumer.poll(1)
    if message is not None and message.error():
        raise KafkaException(message.error())
    if message is not None:
        print(message.partition(), message.offset(), message.key().decode(), message.value().decode(), flush=True)
