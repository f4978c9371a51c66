"""A token that may read nothing joins a Kafka group, and so locks the real team out of its name.

Control: it joins no group."""
from rig import *

c = Cluster(1, secure=True).up(orders=48)
monitor, team = c.token('monitor', '--see', '*'), c.token('billing', '--read', 'orders')
Path('kcat.conf').write_text(f'security.protocol=SASL_SSL\nssl.ca.location=security/ca.pem\nsasl.mechanism=PLAIN\nsasl.username=x\nsasl.password={monitor}\n')
kcat = Program('kcat', 'kcat', '-F', 'kcat.conf', '-b', c.kafka(), '-e', *['-C', '-t', 'orders'] if CONTROL else ['-G', 'billing', 'orders'])
need("kcat's refusal", lambda: kcat.lines('uthoriz'))
kcat.kill()
sleep(20)
answer = c.settle('/v1/groups/billing/workers', {'feed': 'orders'}, token=team)
verdict(code(answer), f"the real team's join gets {answer}")
