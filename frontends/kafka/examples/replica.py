"""replica.py SERVERS FILE TOPIC... [--allow=TOPIC.COLUMN]...: keeps the rows of Debezium's topics in an SQLite file."""
import atexit, base64, json, re, sqlite3, sys
from confluent_kafka import Consumer, KafkaException, TopicPartition

servers, file, *topics = [word for word in sys.argv[1:] if not word.startswith("--allow=")]
notifications = {topic.rsplit(".", 2)[0] + ".notifications" for topic in topics}
db = sqlite3.connect(file)
db.executescript("""
    create table if not exists rows (topic, key, lsn, row, primary key (topic, key));
    create table if not exists topics (topic primary key, columns, snapshot, emptied default 0);
    create table if not exists applied (topic, partition, offset, time, primary key (topic, partition));
    create table if not exists noticed (topic primary key);
    create table if not exists snapshots (prefix primary key, started, whole default 0);
    create table if not exists scans (topic primary key, prefix, emptied);
    create table if not exists signalled (topic, started, ended);
    create table if not exists gone (topic primary key, since);
    create table if not exists doubled (topic, key, txid, primary key (topic, key, txid))""")
for table, column in ("rows", "sent"), ("topics", "run"), ("topics", "begun"):
    if not db.execute("select 1 from pragma_table_info(?) where name = ?", (table, column)).fetchone():
        db.execute(f"alter table {table} add {column} default 0")
followed = dict(db.execute("select topic, columns is not null or emptied from topics"))
added = set(topics) - set(followed)
if not any(followed.values()):
    added &= {topic for topic, in db.execute("select topic from noticed")}
if added:
    sys.exit(f"{file} may have passed over a migration of {added.pop()}. Give that table another file.")
db.executemany("delete from topics where topic = ?", [(topic,) for topic in set(followed) - set(topics)])
db.executemany("insert or ignore into topics (topic) values (?)", [(topic,) for topic in topics])
db.commit()


def topic_of(prefix, table):
    """Debezium replaces each UTF-16 unit that a topic's name cannot have."""
    return prefix + "." + re.sub("[^A-Za-z0-9._-]", lambda found: "__" if ord(found[0]) > 0xFFFF else "_", table)


def apply(topic, key, event, headers):
    op, lsn = event["op"], event["source"]["lsn"]
    write = (topic, key, event["source"]["txId"])
    columns, snapshot, emptied, last_run = db.execute(
        "select columns, snapshot, emptied, run from topics where topic = ?", (topic,)).fetchone()
    if event["ts_ms"] < emptied:
        return
    run = headers["__debezium.context.runId"]
    if run != last_run:
        db.execute("update topics set run = ? where topic = ?", (run, topic))
    # The connector takes its own snapshot at the start of a run, before any commit. Any other was asked for by a signal.
    signalled = op == "r" and (lsn is None or json.loads(event["source"]["sequence"])[0] or (run == last_run and lsn != snapshot))
    if db.execute("select 1 from gone where topic = ? and since > ?", (topic, event["ts_ms"])).fetchone():
        stop_as_gone(topic)
    elif headers["braid.partition"] != b"0":
        sys.exit(f"{topic} has several partitions, so a snapshot or a TRUNCATE would have no place in its order.")
    elif op == "t":
        db.execute("delete from rows where topic = ?", (topic,))
    elif key is None:
        sys.exit(f"{topic} has no primary key, so a replayed row cannot be told from a new one.")
    elif signalled:  # It may have only some rows, and is ahead of the changes. A whole copy needs nothing of it.
        if snapshot is None and not emptied and not db.execute("select 1 from rows where topic = ? and key = ?", (topic, key)).fetchone():
            sys.exit(f"A signalled snapshot has a row of {topic} that the copy lacks, and no whole one has had that table. Take a new snapshot.")
    elif op == "u" and event["before"] is None:
        sys.exit(f"{topic} lacks REPLICA IDENTITY FULL, so its large columns may be missing.")
    elif op == "d" and db.execute("select 1 from doubled where (topic, key, txid) = (?, ?, ?)", write).fetchone():
        stop_at_two_rows(topic, key)
    elif op == "d":
        db.execute("delete from rows where topic = ? and key = ?", (topic, key))
    else:
        stop_at_nested_arrays(topic, key, event["after"])
        shape = json.dumps([sorted(json.loads(key)), sorted(event["after"])])
        if op == "r" and (lsn, run) != (snapshot, last_run):  # A new snapshot brings all the rows that there are.
            db.execute("delete from rows where topic = ?", (topic,))
            db.execute("update topics set columns = ?, snapshot = ?, begun = ? where topic = ?", (shape, lsn, event["ts_ms"], topic))
        elif columns is None:
            db.execute("update topics set columns = ? where topic = ?", (shape, topic))
        elif columns != shape:
            sys.exit(f"{topic} had the key and columns {columns}, and now has {shape}. Take a new snapshot.")
        if op == "r" and db.execute("select 1 from rows where topic = ? and key = ? and row <> ?", (topic, key, json.dumps(event["after"]))).fetchone():
            stop_at_two_rows(topic, key)
        older = db.execute("select lsn from rows where topic = ? and key = ? and lsn < ?", (topic, key, lsn)).fetchone()
        if op == "c" and older:
            if older[0] != snapshot or "__debezium.oldkey" in headers:
                stop_at_two_rows(topic, key)
            # A snapshot may have a row whose insert follows it. Only a delete in this transaction shows that there were two.
            db.execute("replace into doubled values (?, ?, ?)", write)
        db.execute("replace into rows values (?, ?, ?, ?, ?)", (topic, key, lsn, json.dumps(event["after"]), event["ts_ms"]))


def stop_at_nested_arrays(topic, key, row):
    """Debezium sends each inner array as null, or as the name of a Java object."""
    for column, value in row.items():
        if isinstance(value, list) and value and all(each is None or re.fullmatch(r"\[+(\w|L[\w.$]+;)@[0-9a-f]+", str(each)) for each in value):
            sys.exit(f"{topic} has an array of several dimensions, or of nulls alone, in the column {column} of {key.decode()}. "
                     "Debezium sends those alike. Change the value, or make the column jsonb. Take a new snapshot.")


def stop_at_two_rows(topic, key):
    sys.exit(f"{topic} has two rows with the key {key.decode()}, as a deferrable key or a mere unique index allows. Take a new snapshot.")


def stop_at_migration(prefix, logged, message):
    kind, _, column = logged["prefix"].partition(" ")
    topic = topic_of(prefix, base64.b64decode(logged["content"]).decode(errors="replace"))
    why = {"braid": "is gone, or now has other columns or values",
           "braid.view": "is a view or a foreign table, whose rows PostgreSQL does not send. Leave it out",
           "braid.shared": "is the topic of several tables, whose names differ only in what a topic's cannot have. Rename them",
           "braid.partitioned": "is partitioned, so its changes go to its partitions' topics. Copy those",
           "braid.unlogged": "is unlogged, so PostgreSQL does not send its changes. Give it SET LOGGED",
           "braid.identity": "has been without REPLICA IDENTITY FULL, so its large columns may be missing. Set that",
           "braid.type": "has a column that Debezium cannot follow: an array of interval, money, name, point, refcursor, varbit or xml, "
                         "an int2vector, an oidvector, or a regclass or its like. Give it another type",
           "braid.inexact": f"has the column {column}, and Debezium leaves out an array's bounds, a timetz's offset and a varbit's length. "
                            f"To copy it without them, just add --allow={topic}.{column}. Otherwise give it another type",
           "braid.parent": "has tables that inherit from it. Their rows are in its snapshot, but not their changes. Detach them"}
    if kind in why and f"--allow={topic}.{column}" not in sys.argv:
        db.execute("replace into noticed values (?)", (topic,))
        if topic in topics:
            db.commit()
            # A seek moves a group only where it has an offset, and must get it past this message.
            consumer.commit(offsets=[TopicPartition(message.topic(), message.partition(), message.offset())], asynchronous=False)
            sys.exit(f"{topic} {why[kind]}. Take a new snapshot.")


def note(prefix, notice):
    """Follows a snapshot to its end, which a restart may show only as SKIPPED. Debezium calls a blocking one initial too."""
    under_way = db.execute("select started, whole from snapshots where prefix = ?", (prefix,)).fetchone()
    if notice["type"] == "STARTED":
        db.execute("replace into snapshots (prefix, started) values (?, ?)", (prefix, notice["timestamp"]))
        db.execute("delete from scans where prefix = ?", (prefix,))
    elif notice["type"] == "TABLE_SCAN_COMPLETED":
        scan = notice["additional_data"]
        emptied = notice["timestamp"] if scan.get("total_rows_scanned") == "0" else None
        db.execute("replace into scans values (?, ?, ?)", (topic_of(prefix, scan["scanned_collection"]), prefix, emptied))
    elif notice["type"] in ("COMPLETED", "SKIPPED") and under_way:
        started, whole = under_way
        own = [topic for topic in topics if topic.rsplit(".", 2)[0] == prefix]
        if whole:
            apply_scans(prefix, own, notice["timestamp"])
        else:
            db.executemany("insert into signalled values (?, ?, ?)", [(topic, started, notice["timestamp"]) for topic in own])
        db.execute("delete from snapshots where prefix = ?", (prefix,))


def apply_scans(prefix, own, ended):
    """A whole snapshot sends no event for a table that is empty or gone. Older rows of it may have been read, or be yet to come."""
    scans = dict(db.execute("select topic, emptied from scans where prefix = ?", (prefix,)))
    for table in (each for each in scans.items() if each[1]):
        db.execute("replace into noticed values (?)", table[:1])
        db.execute("delete from rows where topic = ? and sent < ?", table)
        db.execute("update topics set columns = null, emptied = ?2 where topic = ?1", table)
    for topic in own:
        if topic in scans:
            db.execute("delete from gone where topic = ?", (topic,))
        elif db.execute("select 1 from rows where topic = ? and sent < ?", (topic, ended)).fetchone():
            stop_as_gone(topic)
        else:
            db.execute("replace into gone values (?, ?)", (topic, ended))


def stop_if_misled():
    """The rows of a blocking snapshot look like a whole one's if Connect has restarted, and has not yet sent any commit."""
    for topic, in db.execute("select topic from topics join signalled using (topic) where begun between started and ended"):
        sys.exit(f"{topic} was copied from a snapshot that may be partial: a signalled one, or one without braid.snapshot. Take a new snapshot.")


def stop_as_gone(topic):
    sys.exit(f"{topic} was not in the last snapshot, so it is gone, renamed or excluded. Leave it out.")


def stop_if_too_late(consumer, partitions):
    """A copy cannot begin from a topic whose oldest records are gone. Offset 0 marks it, until the seek before a new snapshot."""
    columns = dict(db.execute("select topic, columns from topics where emptied = 0 and (columns is null or columns = 'lost')"))
    ends = {each.topic: [end % 10**7 for end in consumer.get_watermark_offsets(each)] for each in partitions if columns}
    is_new = not db.execute("select 1 from applied union select 1 from rows").fetchone()
    unheard = [topic for topic in notifications & set(ends) if is_new and ends[topic][0]]  # One may have told of a migration.
    late = [each for each in consumer.committed(partitions) if each.topic in columns
            and (columns[each.topic] is None or each.offset == 0) and (ends[each.topic][0] or unheard and ends[each.topic][1])]
    if late:
        consumer.commit(offsets=[TopicPartition(each.topic, each.partition, 0) for each in late], asynchronous=False)
        db.executemany("update topics set columns = 'lost' where topic = ?", [(each.topic,) for each in late])
        db.commit()
        sys.exit(f"Retention has removed the first records of {late[0].topic if ends[late[0].topic][0] else unheard[0]}. Take a new snapshot.")


def is_applied(message):
    """The group's offsets trail the file, so records can come again. Those of a new cluster have old offsets, but later times."""
    return db.execute("select 1 from applied where topic = ? and partition = ? and offset >= ? and time >= ?", place_of(message)).fetchone()


def place_of(message):
    return message.topic(), message.partition(), message.offset(), message.timestamp()[1]


consumer = Consumer({
    "bootstrap.servers": servers, "group.id": file, "auto.offset.reset": "earliest", "enable.auto.commit": False})
consumer.subscribe([*topics, *notifications], on_assign=stop_if_too_late)
atexit.register(consumer.close)
while True:
    messages = consumer.consume(1000, 0.2)
    for message in messages:
        if message.error():
            raise KafkaException(message.error())
        if is_applied(message):
            continue
        if message.topic() in notifications:
            prefix, notice = message.topic().removesuffix(".notifications"), json.loads(message.value())
            if "message" in notice:
                stop_at_migration(prefix, notice["message"], message)
            elif "op" in notice:  # The row of braid.snapshot.
                db.execute("update snapshots set whole = 1 where prefix = ?", (prefix,))
            elif notice["aggregate_type"] == "Initial Snapshot":
                note(prefix, notice)
        elif message.value() is not None:  # A tombstone only repeats the delete before it.
            apply(message.topic(), message.key(), json.loads(message.value()), dict(message.headers() or []))
        db.execute("insert into applied values (?1, ?2, ?3, ?4) on conflict (topic, partition) do update set offset = ?3, time = max(time, ?4)", place_of(message))
    if messages:
        stop_if_misled()
        db.commit()
        # A commit that named no offsets could take those of the next batch, which is not yet in the file.
        ends = {(message.topic(), message.partition()): message.offset() + 1 for message in messages}
        consumer.commit(offsets=[TopicPartition(*partition, end) for partition, end in ends.items()])
