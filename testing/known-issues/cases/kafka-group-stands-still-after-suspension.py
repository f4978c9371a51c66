"""Consumers on librdkafka know their coordinators when two of three nodes die, and then subscribe. A forced recovery suspends
their token, which is accepted 30 s later. By then they have given up the request for metadata that they need to join.

Control: they subscribe once their token is accepted."""
import re

from rig import *
from rig import kafka

c = Cluster(secure=True).up(orders=1)
c.put('orders', keys('k', 10))
states, served = {}, set()


def consumer(group):
    return kafka.consumer(c, group_id=group, client_id=group, security_protocol='SASL_SSL', ssl_ca_location=os.environ['BRAID_CA'],
                          sasl_mechanism='PLAIN', sasl_username='admin', sasl_password=c.admin, statistics_interval_ms=200,
                          stats_cb=lambda text: states.update({group: json.loads(text)['cgrp']}))


def poll():
    for group, member in consumers.items():
        while (message := member.poll(0)) is not None:
            if not message.error():
                served.add(group)


def subscribe():
    for member in consumers.values():
        member.subscribe(['orders'])


consumers = {group: consumer(group) for group in keys('group', 12)}
need('the coordinators', lambda: poll() or sum(state['state'] == 'up' for state in states.values()) == len(consumers))
c.kill(1, 2)
if not CONTROL:
    subscribe()
c.recover(via=0)
file = need('the suspension', lambda: re.search(r'accept-tokens-\w+', json.dumps(c.status(0))))[0]
until(poll, 30)
Path(c.data(0), file).write_text('*\n')
need('the token', lambda: c.call('/v1/tables', via=0)[0] == 200)
c.wait('available', via=0).cli('group', 'accept-new', '--force', via=0)  # Until then a new group is stopped, as one that may have been lost.
if CONTROL:
    subscribe()

# A later group tells the bug from a slow machine.
consumers['later'] = consumer('later')
consumers['later'].subscribe(['orders'])
need('records for a later group', lambda: poll() or 'later' in served)
until(lambda: poll() or len(served) == len(consumers), 20)
waiting = [group for group in consumers.keys() - served if states[group]['join_state'] == 'wait-metadata']
verdict(bool(waiting), f'{len(waiting)} of {len(consumers) - 1} groups still waited for metadata 20 s after a later one had its records')
