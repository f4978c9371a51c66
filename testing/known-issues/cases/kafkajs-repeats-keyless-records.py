"""Idempotent kafkajs producers send one request at a time, of records without a key. Their node is killed and restarted.

Control: the records have keys."""
import collections
from rig import *
from rig import kafka

c = Cluster().up(orders=4096)
names = [kafka.client_on(c, 'orders', 1, f'p{p}-') for p in range(12)]
producers = Program('producers', 'node', '--no-warnings', SUITE / 'programs/producers.js', c.kafka(), 'keys' if CONTROL else 'none', 25, *names,
                    env={**os.environ, 'NODE_PATH': str(ROOT / 'frontends/kafka/node_modules')})
need('records', lambda: c.must('/v1/feeds/orders/changes?from=earliest&limit=1')['changes'])
sleep(2)
c.kill(1)
sleep(3)
c.start(1)
stuck = sum(each['failedInARow'] >= 20 for each in json.loads(producers.result(120)[-1]).values())
twice = sum(count > 1 for count in collections.Counter(change['value'] for change in c.read_all('orders')).values())
verdict(twice or stuck, f'{twice} records are saved twice, and {stuck} of 12 producers still fail every send')
