import sys
from confluent_kafka import Consumer, Producer

servers = {"bootstrap.servers": sys.argv[1]}
producer = Producer({**servers, "enable.idempotence": True})
producer.produce("orders", key="order-17", value="paid")
producer.flush()

consumer = Consumer({**servers, "group.id": "billing", "auto.offset.reset": "earliest"})
consumer.subscribe(["orders"])
message = consumer.poll(30)
print(message.key().decode(), (message.value() or b"").decode())  # A delete has no value.
consumer.close()
