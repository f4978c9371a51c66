"""Five kcats load a table as fast as they can while their node is drained. Nothing fails, and nothing is retried.

Control: no drain."""
import subprocess
from rig import *
from rig import kafka

c = Cluster(4).up(orders=4096)
# A producer learns of its new node at its next refresh of metadata, by default within five minutes.
producers = [Program('kcat', 'kcat', '-b', c.kafka(), '-P', '-t', 'orders', '-K:', '-X', 'topic.metadata.refresh.interval.ms=1000', '-X',
                     'client.id=' + kafka.client_on(c, 'orders', 3, f'p{p}-'), stdin=subprocess.PIPE) for p in range(5)]
end = now() + 9


def feed(p):
    sent = 0
    while now() < end:
        producers[p].stdin.write(''.join(f'key{p}:{i}\n' for i in range(sent, sent + 1000)))
        sent += 1000
    producers[p].stdin.close()


for p in range(5):
    background(feed, p)
for more in [] if CONTROL else [[], ['--cancel']]:
    sleep(2)
    Program('drain', *c.command('node', 'drain', 3, *more))
    sleep(1.5)
assert not (troubles := [line for each in producers for line in each.result(120)]), troubles
reader = Program('reader', 'kcat', '-b', c.kafka(), '-C', '-t', 'orders', '-e', '-q', '-f', '%k %s\n', stdout=subprocess.PIPE)
last = {}
for line in reader.stdout:
    key, value = line.split()
    if int(value) < last.get(key, -1):
        verdict(True, f'{key} reads {last[key]} and then {value}, though no producer had an error')
    last[key] = int(value)
assert reader.wait() == 0 and len(last) == 5
verdict(False, 'all keys are in order')
