"""A default consumer group is given a new, empty topic. Records are written from that moment on.

Control: they are written 3 s later."""
import threading
from rig import *
from rig import kafka

c = Cluster().up()
sender = kafka.producer(c)


def skipped(topic):
    kafka.create(c, topic, 4)
    sender.list_topics(topic, 20)
    assigned, written, got = threading.Event(), threading.Event(), set()

    def write():
        assigned.wait()
        sleep(3 if CONTROL else 0)
        for key in keys('k', 200):
            sender.produce(topic, key=key, value='v')
            sleep(.01)
        sender.flush(30) or written.set()

    background(write)
    reader = kafka.consumer(c, group_id=topic, auto_offset_reset='latest')
    reader.subscribe([topic], on_assign=lambda *_: assigned.set())
    poll = lambda: got.update(record.key() for record in reader.consume(1000, .05) if not record.error())
    need('the writes', lambda: poll() or written.is_set(), pause=0)
    until(lambda: poll() or len(got) == 200, 5, 0)
    return 200 - len(got)


verdict(any(counts := [skipped(topic) for topic in keys('new', 5)]), f'of 200 records in each of five new topics, the group never got {counts}')
