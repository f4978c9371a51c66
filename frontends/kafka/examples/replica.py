"""replica.py SERVERS FILE TOPIC...: keeps the rows of Debezium's topics in an SQLite file."""
import json, sqlite3, sys
from confluent_kafka import Consumer, KafkaException

servers, file, *topics = sys.argv[1:]
db = sqlite3.connect(file)
db.execute("create table if not exists rows (topic, key, lsn, row, primary key (topic, key))")


def apply(topic, key, event):
    op, source = event["op"], event["source"]
    if op == "t":
        db.execute("delete from rows where topic = ?", (topic,))
    elif key is None:
        sys.exit(f"{topic} has no primary key, so a replayed row cannot be told from a new one.")
    elif op == "u" and event["before"] is None:
        sys.exit(f"{topic} lacks REPLICA IDENTITY FULL, so its large columns may be missing.")
    elif op == "d":
        db.execute("delete from rows where topic = ? and key = ?", (topic, key))
    else:
        db.execute("replace into rows values (?, ?, ?, ?)", (topic, key, source["lsn"], json.dumps(event["after"])))
    if source["snapshot"] in ("last_in_data_collection", "last"):  # What a snapshot did not bring is gone.
        db.execute("delete from rows where topic = ? and lsn != ?", (topic, source["lsn"]))


consumer = Consumer({
    "bootstrap.servers": servers, "group.id": file, "auto.offset.reset": "earliest", "enable.auto.commit": False})
consumer.subscribe(topics)
while True:
    messages = consumer.consume(1000, 0.2)
    for message in messages:
        if message.error():
            raise KafkaException(message.error())
        if message.value() is not None:  # A tombstone only repeats the delete before it.
            apply(message.topic(), message.key(), json.loads(message.value()))
    if messages:
        db.commit()
        consumer.commit()
