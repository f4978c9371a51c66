"""One librdkafka client for the audit. It speaks JSON lines, and ends when its input does.

The first line has its job and settings. A producer then takes writes and prints their delivery reports, and a consumer
prints its records. Either prints an error that an application could not go on from.
"""
import json
import os
import sys
import threading

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

# The client goes on by itself after these.
UNREACHABLE = {KafkaError._TRANSPORT, KafkaError._ALL_BROKERS_DOWN, KafkaError._TIMED_OUT}


def emit(**fields):
    sys.stdout.write(json.dumps(fields) + "\n")
    sys.stdout.flush()


def text(data):
    return None if data is None else data.decode()


def produce(settings):
    def report(write):
        return lambda error, message: emit(id=write["id"], error=error and error.name())

    def poll():
        while True:
            try:
                producer.poll(0.1)
            except (KafkaException, SystemError):
                emit(fatal=True)

    producer = Producer(settings)
    threading.Thread(target=poll, daemon=True).start()
    for line in sys.stdin:
        write = json.loads(line)
        try:
            headers = {job["header"]: str(write["id"])}
            record = write["table"], write["value"], write["key"]
            producer.produce(*record, timestamp=write["timestamp"], headers=headers, on_delivery=report(write))
        except KafkaException as refusal:
            emit(id=write["id"], error=refusal.args[0].name(), fatal=True)


def consume(settings):
    threading.Thread(target=lambda: (sys.stdin.read(), os._exit(0)), daemon=True).start()
    consumer = Consumer(settings)
    if job["partitions"]:
        consumer.assign([TopicPartition(job["topic"], number, OFFSET_BEGINNING) for number in range(job["partitions"])])
    else:
        consumer.subscribe([job["topic"]])
    while True:
        message = consumer.poll(1)
        if message is None or (message.error() and message.error().code() in UNREACHABLE):
            continue
        if message.error():
            emit(error=message.error().name(), message=message.error().str())
            continue
        emit(
            partition=message.partition(),
            offset=message.offset(),
            timestamp=message.timestamp()[1],
            key=text(message.key()),
            value=text(message.value()),
            headers={name: text(value) for name, value in message.headers()},
        )


sys.stdin.reconfigure(encoding="utf-8")
job = json.loads(sys.stdin.readline())
(consume if "topic" in job else produce)(job["settings"])
os._exit(0)
