"""librdkafka groups that subscribe to a pattern as two nodes of a secured cluster die go on once their token is accepted.

Control: they name the topic."""
import re

from rig import *
from rig import kafka

c = Cluster(secure=True).up(t=48)
c.put('t', keys('a', 50))
login = dict(security_protocol='SASL_SSL', sasl_mechanism='PLAIN', sasl_username='x', sasl_password=c.token('app', '--read', '*'),
             ssl_ca_location=os.path.abspath('security/ca.pem'))
heard, go = {group: set() for group in keys('g', 8)}, threading.Event()


def member(group, reader):
    while not go.is_set():
        reader.poll(.05)
    reader.subscribe(['t' if CONTROL else '^t.*'])
    while True:
        if (message := reader.poll(.5)) is not None:
            heard[group].add(message.error().name() if message.error() else 'records')


for group in heard:
    background(member, group, kafka.consumer(c, group_id=group, client_id=group, **login))
sleep(6)
c.kill(1, 2)
go.set()
sleep(3)
c.recover()
sleep(30)
Path(c.data(0), re.search(r'accept-tokens-\w+', str(c.call('/v1/tables')[1]))[0]).write_text('*\n')
c.put('t', keys('b', 50))
until(lambda: all(heard.values()), 30)
still = [group for group in heard if not heard[group]]
verdict(still, f'{len(still)} of 8 groups had neither a record nor an error 30 s after their token was accepted')
