import sys
from confluent_kafka import Consumer, KafkaException, Producer

servers = {"bootstrap.servers": sys.argv[1]}
producer = Producer({**servers, "enable.idempotence": True})
producer.produce("orders", key="order-17", value="paid")
producer.flush()

consumer = Consumer({**servers, "group.id": "billing", "auto.offset.reset": "earliest"})
consumer.subscribe(["orders"])
message = consumer.poll(30)
if message is None:
    sys.exit("No record came in 30 s.")
if message.error():
    raise KafkaException(message.error())
print(message.key().decode(), (message.value() or b"").decode())  # A delete has no value.
consumer.close()
