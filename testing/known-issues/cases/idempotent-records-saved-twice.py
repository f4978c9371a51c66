"""Idempotent producers with a message timeout of 3 s use a node that is paused now and then, so they take new epochs.

Control: no record times out."""
from rig import *
from rig import kafka

c = Cluster().up(orders=4096)
senders = [kafka.producer(c, client_id=kafka.client_on(c, 'orders', 1, f'p{p}-'), message_timeout_ms=300_000 if CONTROL else 3000) for p in range(10)]


def load():
    for i in itertools.count():
        for p, sender in enumerate(senders):
            sender.produce('orders', key=f'{p}-{i % 20}', value=f'{p}:{i}')
            sender.poll(0)
        sleep(.01)


background(load)
for pauses in range(1, 6):
    sleep(3)
    c.pause(1)
    sleep(6 + pauses * .37)
    c.resume(1)
    c.wait()
    sleep(3)
    values = [change['value'] for change in c.read_all('orders')]
    if twice := len(values) - len(set(values)):
        break
    for sender in senders:
        sender.list_topics('orders', 20)  # Each goes back to its node, as it would within five minutes.
verdict(twice, f'after {pauses} pauses, {twice} of {len(values)} records are repeats')
