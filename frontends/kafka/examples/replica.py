"""replica.py SERVERS FILE TOPIC... [--allow=TOPIC.COLUMN]...: keeps the rows of Debezium's topics in an SQLite file.

The file alone says how far each topic has been applied. A table stands still at whatever cannot be copied, until a whole snapshot
has come after that. If none has, the program stops with the reason.
"""
import base64, json, re, sqlite3, sys, time
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

servers, file, *topics = [word for word in sys.argv[1:] if not word.startswith("--allow=")]
# The group only shows the lag. For a secured cluster, add its settings here.
settings = {"bootstrap.servers": servers, "group.id": file, "enable.auto.commit": False,
            "auto.offset.reset": "error", "enable.partition.eof": True, "fetch.wait.max.ms": 100}
db = sqlite3.connect(file)
if db.execute("select 1 from sqlite_master, pragma_user_version where user_version = 0").fetchone():
    sys.exit(f"{file} does not say how far it has been applied, since an earlier program made it. Use another file.")
db.executescript("""
    pragma user_version = 1;
    create table if not exists rows (topic, key, lsn, txid, run, sent, row, primary key (topic, key));
    create table if not exists topics (topic primary key, columns, snapshot, run, begun);
    create table if not exists applied (topic primary key, next, time);
    -- The snapshot that is under way, and the last whole one. Their scans give each table's number of rows.
    create table if not exists under_way (prefix primary key, offset, started, scans default '{}', mark);
    create table if not exists snapshots (prefix primary key, scans, mark);
    create table if not exists signalled (topic, started, ended);
    -- A whole snapshot mends a fault if it starts at the offset "since" of the notifications, or later.
    create table if not exists faults (topic, why, since, option, primary key (topic, why));
    create table if not exists gaps (prefix, jump, offset, mended, primary key (prefix, jump));
    create table if not exists doubled (topic, key, txid, primary key (topic, key, txid));
    -- Changes of a key whose delete has come, but not yet their insert.
    create table if not exists moves (topic, lsn, txid, last_commit, key, primary key (topic, lsn));
    create table if not exists stopped (why)""")


class CannotCopy(Exception):
    """An event cannot be applied, and has changed nothing."""


def one(query, *values):
    return db.execute(query, values).fetchone()


def prefix_of(topic):
    return topic.rsplit(".", 2 if topic in topics else 1)[0]


def tables_of(prefix):
    return [topic for topic in topics if prefix_of(topic) == prefix]


def topic_of(prefix, table):
    """Debezium replaces each UTF-16 unit that a topic's name cannot have."""
    return prefix + "." + re.sub("[^A-Za-z0-9._-]", lambda found: "__" if ord(found[0]) > 0xFFFF else "_", table)


class Snapshot:
    """What the last whole snapshot says of a table. Its rows are None if it did not have that table, or there has been none."""

    def __init__(self, topic):
        scans, mark = one("select scans, mark from snapshots where prefix = ?", prefix_of(topic)) or ("{}", '[0, "0:0:", null, 0]')
        self.rows = json.loads(scans).get(topic)
        self.lsn, transactions, self.run, self.sent = json.loads(mark)
        _, self.next_txid, *self.open_txids = [int(txid) % 2**32 for txid in re.findall(r"\d+", transactions)]

    def covers(self, lsn, txid):
        """Whether the snapshot saw a write. Topics have no common order, but PostgreSQL's log has. Its transaction ids wrap around."""
        return lsn is not None and lsn < self.lsn and (
            txid is None or (txid - self.next_txid) % 2**32 >= 2**31 and txid % 2**32 not in self.open_txids)

    def is_in_doubt(self, run, sent):
        """Whether a write that is not covered may be of a log that PostgreSQL has since lost. Any row of the snapshot would settle that."""
        return not self.rows and run != self.run and sent < self.sent


def apply(topic, key, event, headers, whole):
    op, lsn, run = event["op"], event["source"]["lsn"], headers["__debezium.context.runId"].decode()
    txid = None if op == "r" else event["source"]["txId"]
    last_commit = int(json.loads(event["source"]["sequence"] or "[0]")[0] or 0)
    columns, snapshot, last_run = one("select columns, snapshot, run from topics where topic = ?", topic)
    if whole.covers(lsn, txid) and (snapshot or 0) < whole.lsn:
        if whole.rows is None:
            raise CannotCopy(is_gone(topic))
        return
    if lsn and whole.is_in_doubt(run, event["ts_ms"]):
        return give_up(topic, has_gone_back(topic))
    # The connector takes its own snapshot at the start of a run, before any commit. Any other was asked for by a signal.
    signalled = op == "r" and (lsn is None or last_commit or (run == last_run and lsn != snapshot))
    passed = op != "r" and one(
        "select key from moves where topic = ? and case when txid = ? then lsn < ? else last_commit < ? end", topic, txid, lsn, last_commit)
    if passed:
        raise CannotCopy(lacks_insert(topic, *passed))
    elif headers["braid.partition"] != b"0":
        raise CannotCopy(has_partitions(topic))
    elif op == "t":
        db.execute("delete from rows where topic = ?", (topic,))
    elif key is None:
        raise CannotCopy(f"{topic} has no primary key, so a replayed row cannot be told from a new one.")
    elif signalled:  # It may have only some rows, and is ahead of the changes. A whole copy needs nothing of it.
        if snapshot is None and whole.rows is None and not one("select 1 from rows where topic = ? and key = ?", topic, key):
            raise CannotCopy(f"A signalled snapshot has a row of {topic} that the copy lacks, and no whole one has had that table. Take a new snapshot.")
    elif op == "u" and event["before"] is None:
        raise CannotCopy(f"{topic} lacks REPLICA IDENTITY FULL, so its large columns may be missing.")
    elif op == "d" and one("select 1 from doubled where (topic, key, txid) = (?, ?, ?)", topic, key, txid):
        raise CannotCopy(has_two_rows(topic, key))
    elif op == "d":
        db.execute("delete from rows where topic = ? and key = ?", (topic, key))
        if "__debezium.newkey" in headers:
            db.execute("replace into moves values (?, ?, ?, ?, ?)", (topic, lsn, txid, last_commit, key))
    else:
        refuse_nested_arrays(topic, key, event["after"])
        row, shape = json.dumps(event["after"]), json.dumps([sorted(json.loads(key)), sorted(event["after"])])
        if op == "r" and (lsn, run) != (snapshot, last_run):  # A new snapshot brings all the rows that there are.
            db.execute("delete from rows where topic = ?", (topic,))
            db.execute("delete from moves where topic = ?", (topic,))
            db.execute("update topics set columns = ?, snapshot = ?, begun = ? where topic = ?", (shape, lsn, event["ts_ms"], topic))
        elif columns not in (None, shape):
            raise CannotCopy(f"{topic} had the key and columns {columns}, and now has {shape}. Take a new snapshot.")
        if op == "r" and one("select 1 from rows where topic = ? and key = ? and row <> ?", topic, key, row):
            raise CannotCopy(has_two_rows(topic, key))
        older = one("select lsn, row from rows where topic = ? and key = ? and lsn < ?", topic, key, lsn)
        if op == "c" and older:
            if older[0] != snapshot or older[1] != row and ("__debezium.oldkey" in headers or None in json.loads(key).values()):
                raise CannotCopy(has_two_rows(topic, key))
            # A snapshot may have a row whose insert follows it. Only a delete in this transaction shows that there were two.
            db.execute("replace into doubled values (?, ?, ?)", (topic, key, txid))
        db.execute("replace into rows values (?, ?, ?, ?, ?, ?, ?)", (topic, key, lsn, txid, run, event["ts_ms"], row))
        if "__debezium.oldkey" in headers:
            db.execute("delete from moves where topic = ? and lsn = ?", (topic, lsn))
        if columns is None:
            db.execute("update topics set columns = ? where topic = ?", (shape, topic))
    if run != last_run:
        db.execute("update topics set run = ? where topic = ?", (run, topic))


def refuse_nested_arrays(topic, key, row):
    """Debezium sends each inner array as null, or as the name of a Java object."""
    for column, value in row.items():
        if isinstance(value, list) and value and all(each is None or re.fullmatch(r"\[+(\w|L[\w.$]+;)@[0-9a-f]+", str(each)) for each in value):
            raise CannotCopy(f"{topic} has an array of several dimensions, or of nulls alone, in the column {column} of {key.decode()}. "
                             "Debezium sends those alike. Change the value, or make the column jsonb. Take a new snapshot.")


def has_two_rows(topic, key):
    return f"{topic} has two rows with the key {key.decode()}, as a deferrable key or a mere unique index allows. Take a new snapshot."


def has_partitions(topic):
    return f"{topic} has several partitions, so a snapshot or a TRUNCATE would have no place in its order."


def lacks_insert(topic, key):
    return f"The key {key.decode()} of {topic} was changed, and Connect stopped between its delete and its insert. Take a new snapshot."


def is_gone(topic):
    return f"{topic} was not in the last snapshot, so it is gone, renamed or excluded. Leave it out."


def has_gone_back(topic):
    return f"PostgreSQL's log or Connect's clock has gone back, so a snapshot has no place among the events of {topic}. Take a new snapshot."


def note_migration(prefix, logged, offset):
    kind, _, column = logged["prefix"].partition(" ")
    topic = topic_of(prefix, base64.b64decode(logged["content"]).decode(errors="replace"))
    why = {"braid": "is gone, or now has other columns or values",
           "braid.view": "is a view or a foreign table, whose rows PostgreSQL does not send. Leave it out",
           "braid.shared": "is the topic of several tables, whose names differ only in what a topic's cannot have. Rename them",
           "braid.partitioned": "is partitioned, so its changes go to its partitions' topics. Copy those",
           "braid.unlogged": "is unlogged, so PostgreSQL does not send its changes. Give it SET LOGGED",
           "braid.identity": "has been without REPLICA IDENTITY FULL, so its large columns may be missing. "
                             "Set that, once no publication leaves out any of its columns, even a generated one",
           "braid.type": "has a column that Debezium cannot follow: an array of interval, money, name, point, refcursor, varbit or xml, "
                         "an int2vector, an oidvector, or a regclass or its like. Give it another type",
           "braid.inexact": f"has the column {column}, and Debezium leaves out an array's bounds, a timetz's offset and a varbit's length. "
                            f"To copy it without them, just add --allow={topic}.{column}. Otherwise give it another type",
           "braid.parent": "has tables that inherit from it. Their rows are in its snapshot, but not their changes. Detach them"}
    option = f"--allow={topic}.{column}"
    if kind in why and topic in topics and option not in sys.argv:
        db.execute("replace into faults values (?, ?, ?, ?)", (topic, f"{topic} {why[kind]}. Take a new snapshot.", offset, option))


def note(prefix, notice, headers, offset):
    """Follows a snapshot to its end, which a restart may show only as SKIPPED. Returns whether a whole one has ended."""
    if "message" in notice:
        return note_migration(prefix, notice["message"], offset)
    if "op" in notice:  # The row of braid.snapshot, which marks a whole one. Debezium calls a blocking one initial too.
        mark = [notice["source"]["lsn"], notice["after"].get("transactions"), headers["__debezium.context.runId"].decode(), notice["ts_ms"]]
        db.execute("update under_way set mark = ? where prefix = ?", (json.dumps(mark), prefix))
    if notice.get("aggregate_type") != "Initial Snapshot":
        return False
    if notice["type"] == "STARTED":
        db.execute("replace into under_way (prefix, offset, started) values (?, ?, ?)", (prefix, offset, notice["timestamp"]))
    for start, started, scans, mark in db.execute("select offset, started, scans, mark from under_way where prefix = ?", (prefix,)).fetchall():
        if notice["type"] == "TABLE_SCAN_COMPLETED":
            scan = notice["additional_data"]
            scans = {**json.loads(scans), topic_of(prefix, scan["scanned_collection"]): int(scan.get("total_rows_scanned", -1))}
            db.execute("update under_way set scans = ? where prefix = ?", (json.dumps(scans), prefix))
        elif notice["type"] in ("COMPLETED", "SKIPPED") or notice["type"] == "ABORTED" and not mark:
            db.execute("delete from under_way where prefix = ?", (prefix,))
            if mark:
                end_snapshot(prefix, start, scans, mark)
                return True
            db.executemany("insert into signalled values (?, ?, ?)", [(topic, started, notice["timestamp"]) for topic in tables_of(prefix)])
    return False


def end_snapshot(prefix, start, scans, mark):
    """A whole snapshot sends no event for a table that is empty or gone. Older rows of it may have been read, or be yet to come."""
    own = tables_of(prefix)
    db.execute("delete from stopped")
    if not json.loads(mark)[1] or next(iter(json.loads(scans))) != prefix + ".braid.snapshot":
        why = "A snapshot did not begin with braid.settle(), so it may lack commits. Use the manual's copy.properties. Take a new snapshot."
        db.executemany("replace into faults values (?, ?, ?, null)", [(topic, why, start + 1) for topic in own])
        return
    last_lsn = Snapshot(own[0]).lsn
    db.execute("replace into snapshots values (?, ?, ?)", (prefix, scans, mark))
    db.execute("update gaps set mended = 1 where prefix = ?", (prefix,))
    for topic in own:
        whole = Snapshot(topic)
        db.execute("delete from faults where topic = ? and since <= ?", (topic, start))
        db.execute("update topics set begun = null where topic = ? and snapshot < ?", (topic, whole.lsn))
        moves = db.execute("select lsn, txid from moves where topic = ?", (topic,)).fetchall()
        if not one("select 1 from topics where topic = ? and snapshot >= ?", topic, whole.lsn):
            db.executemany("delete from moves where topic = ? and lsn = ?", [(topic, move[0]) for move in moves if whole.covers(*move)])
        rows = [] if whole.rows else db.execute("select key, lsn, txid, run, sent from rows where topic = ?", (topic,)).fetchall()
        older = {key for key, lsn, txid, _, _ in rows if whole.covers(lsn, txid)}
        if whole.lsn < last_lsn or any(key not in older and whole.is_in_doubt(run, sent) for key, _, _, run, sent in rows):
            give_up(topic, has_gone_back(topic))
        elif older and whole.rows is None:
            db.execute("replace into faults values (?, ?, ?, null)", (topic, is_gone(topic), start + 1))
        elif not whole.rows:
            db.executemany("delete from rows where topic = ? and key = ?", [(topic, key) for key in older])
            db.execute("update topics set columns = null where topic = ?", (topic,))


def position_in(topic):
    """Returns the next offset, and the time of the record before it."""
    return one("select next, time from applied where topic = ?", topic) or (0, None)


def edges_of(topic):
    """Returns a topic's first offset and its end. It waits through an outage."""
    while True:
        try:
            return asker.get_watermark_offsets(TopicPartition(topic, 0), 10)
        except KafkaException as failure:
            if failure.args[0].code() in (KafkaError.TOPIC_AUTHORIZATION_FAILED, KafkaError._UNKNOWN_PARTITION, KafkaError.UNKNOWN_TOPIC_OR_PART):
                raise
            print(f"Waiting for {topic}: {failure.args[0].str()}", file=sys.stderr)
            time.sleep(1)


def give_up(topic, why):
    """Passes over all that a topic has now. Only a snapshot that is yet to start can make up for that."""
    prefix = prefix_of(topic)
    db.execute("replace into applied values (?, ?, null)", (topic, edges_of(topic)[1]))
    since = edges_of(prefix + ".notifications")[1]
    if topic not in topics:
        db.execute("delete from under_way where prefix = ?", (prefix,))
    for table in tables_at_stake(topic):
        db.execute("replace into faults values (?, ?, null, null)", (table, why))
        db.execute("update faults set since = ? where topic = ?", (since, table))
        db.execute("update topics set snapshot = 0 where topic = ?", (table,))
        db.execute("update rows set lsn = 0, txid = null where topic = ?", (table,))
        db.execute("delete from moves where topic = ?", (table,))
    return True


def cross_gap(topic, offset, jump):
    """Offsets jump where Braid may have lost records. If the notifications have the same jump, any snapshot after that mends it."""
    prefix = prefix_of(topic)
    db.execute("replace into applied values (?, ?, null)", (topic, offset))
    if topic not in topics:
        db.execute("replace into gaps values (?, ?, ?, 0)", (prefix, jump, offset))
        db.execute("delete from under_way where prefix = ?", (prefix,))
    since, mended = one("select offset, mended from gaps where prefix = ? and jump = ?", prefix, jump) or (edges_of(prefix + ".notifications")[1], 0)
    why = f"A restore or a recovery of Braid may have lost events: offsets jump by {jump}. Take a new snapshot."
    if not mended:
        db.executemany("replace into faults values (?, ?, ?, null)", [(table, why, since) for table in tables_at_stake(topic)])


def tables_at_stake(topic):
    return [topic] if topic in topics else tables_of(prefix_of(topic))


def stop_with_the_group(topic, seconds):
    """After a loss Braid holds back the fetches of a stopped group, and gives the error only to a request for its offsets."""
    try:
        error = asker.committed([TopicPartition(topic, 0)], seconds)[0].error
    except KafkaException as failure:
        error = failure.args[0]
    if error and error.code() == KafkaError.TOPIC_AUTHORIZATION_FAILED:
        sys.exit(f"The group {file} has no right on {topic}, or a restore or a recovery has stopped it. "
                 f"Then Braid may have lost events: run 'braid group resume {file}', and take a new snapshot.")


def give_up_position(topic):
    stop_with_the_group(topic, 30)
    return give_up(topic, (f"The copy's place in {topic} is gone, by retention, a restore or a recovery." if position_in(topic)[0]
                           else f"Retention has removed the first records of {topic}.") + " Take a new snapshot.")


def count_heartbeats(prefix):
    topic = "__debezium-heartbeat." + prefix
    return edges_of(topic)[1] if topic in asker.list_topics().topics else 0


def stop_unless_mending(held, waits):
    """Stops for what no snapshot has mended, unless one is under way. Connect's heartbeats show that it has gone on without one."""
    reasons = [*db.execute("select topic, why from faults"), *held.items()]
    # The rows of a blocking snapshot look like a whole one's if Connect has restarted, and has not yet sent any commit.
    reasons += [(topic, f"{topic} was copied from a snapshot that may be partial: a signalled one, or one without braid.snapshot. Take a new snapshot.")
                for topic, in db.execute("select distinct topic from topics join signalled using (topic) where begun between started and ended")]
    if not reasons:
        return
    why = "\n".join(dict.fromkeys(why for _, why in reasons))
    for prefix in {prefix_of(topic) for topic, _ in reasons}:
        beats = count_heartbeats(prefix)
        if prefix not in waits:
            print(why, "Looking for a newer snapshot.", sep="\n", file=sys.stderr)
        goes_on = beats >= waits.setdefault(prefix, beats) + 3
        unread = (edges_of(prefix + ".notifications")[1] - position_in(prefix + ".notifications")[0]) % 10**7  # A recovery adds a multiple.
        if not unread and not one("select 1 from under_way where prefix = ?", prefix) and (goes_on or not one("select 1 from stopped")):
            with db:
                db.execute("replace into stopped (rowid, why) values (1, ?)", (why,))
            sys.exit(why)


def stop_at_a_last_delete(waits):
    """In a quiet table, no later event shows that the insert of a changed key is missing. A replay has 30 heartbeats to bring it."""
    for topic, key in db.execute("select topic, key from moves").fetchall():
        place, beats = position_in(topic), count_heartbeats(prefix_of(topic))
        if topic not in waits or waits[topic][0] != place:
            waits[topic] = place, beats
        elif beats >= waits[topic][1] + 30:
            sys.exit(lacks_insert(topic, key))


def follow(consumer, unchecked):
    """Applies records from the file's positions, until a snapshot or a loss means that the topics must be opened anew."""
    starts = {topic: position_in(topic)[0] - (topic in unchecked) for topic in followed}
    consumer.assign([TopicPartition(topic, 0, start) for topic, start in starts.items()])
    unheard, held, paused, waits = set(followed), {}, set(), {}
    looked = asked = time.monotonic()
    while True:
        messages = consumer.consume(1000, 0.2)
        with db:
            db.execute("begin immediate")
            wholes = {topic: Snapshot(topic) for topic in {message.topic() for message in messages} & set(topics)}
            for message in messages:
                topic, code = message.topic(), message.error() and message.error().code()
                unheard.discard(topic)
                if code == KafkaError._PARTITION_EOF and topic not in unchecked or topic in paused:
                    continue
                if code and (code not in (KafkaError._PARTITION_EOF, KafkaError.TOPIC_AUTHORIZATION_FAILED) or topic not in followed):
                    raise KafkaException(message.error())
                position, place = position_in(topic), not code and (message.offset() + 1, message.timestamp()[1])
                if topic in unchecked:  # Another cluster, or a restored one, may have other records at the same offsets.
                    unchecked.remove(topic)
                    if code or place[0] != position[0]:
                        return  # That record has just expired, or was lost. Braid tells which, if it is asked for the next.
                    if place != position:
                        return give_up_position(topic)
                if code:
                    return give_up_position(topic)
                if place[0] <= position[0]:
                    continue
                if 0 < position[0] < message.offset():
                    return cross_gap(topic, message.offset(), message.offset() - position[0])
                headers = dict(message.headers() or [])
                if topic in topics:
                    is_faulty = one("select 1 from faults where topic = ?", topic)
                    try:  # A tombstone only repeats the delete before it.
                        if not is_faulty and message.value() and apply(topic, message.key(), json.loads(message.value()), headers, wholes[topic]):
                            return
                    except CannotCopy as why:
                        held[topic] = str(why)
                    if is_faulty or topic in held:
                        paused.add(topic)
                        consumer.pause([TopicPartition(topic, 0)])
                        continue
                db.execute("replace into applied values (?, ?, ?)", (topic, *place))
                if topic not in topics and note(prefix_of(topic), json.loads(message.value()), headers, message.offset()):
                    return
        if messages:
            consumer.commit(offsets=[TopicPartition(topic, 0, position_in(topic)[0]) for topic in followed])
        if time.monotonic() > asked + 10:
            stop_with_the_group(topics[0], 1)
            asked = time.monotonic()
        if not unheard and time.monotonic() > looked + 1:
            stop_unless_mending(held, waits)
            stop_at_a_last_delete(waits)
            looked = time.monotonic()


def check_topics():
    """Returns those whose last applied record is still kept, and so can be compared."""
    known = {topic for topic, in db.execute("select topic from topics")}
    for topic in set(topics) - known if one("select 1 from applied") else []:
        sys.exit(f"{file} may have passed over a migration of {topic}. Give that table another file.")
    listed = asker.list_topics().topics
    for topic in followed:
        if topic not in listed:
            sys.exit(f"There is no topic {topic}.")
        if len(listed[topic].partitions) > 1:
            sys.exit(has_partitions(topic))
    with db:
        for table in "topics", "faults", "moves":
            db.executemany(f"delete from {table} where topic = ?", [(topic,) for topic in known - set(topics)])
        db.executemany("insert or ignore into topics (topic) values (?)", [(topic,) for topic in topics])
        db.executemany("delete from faults where option = ?", [(word,) for word in sys.argv])
    return {topic for topic in followed if position_in(topic)[1] is not None and edges_of(topic)[0] < position_in(topic)[0]}


followed = {*topics, *(prefix_of(topic) + ".notifications" for topic in topics)}
asker = Consumer(settings)
comparable = check_topics()
while True:
    reader = Consumer(settings)
    follow(reader, comparable)
    reader.close()
