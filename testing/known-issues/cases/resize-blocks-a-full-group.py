"""Workers join a group until it has its 1 MiB. Its feed then goes from 1 stream to 256.

Control: the feed stays."""
from rig import *

c = Cluster(1).up()
c.table('t', 4096, streams=1)
worker = c.must('/v1/groups/g/workers', {'feed': 't', 'session': '1h'})['worker']
need('a full group', lambda: code(c.call('/v1/groups/g/workers', {'feed': 't', 'session': '1h', 'name': '\u20ac' * 255})[1]) == 'TOO_LARGE', 240, 0)
if not CONTROL:
    c.call('/v1/feeds/t/resize', {'streams': 256})
sleep(2)
errors = [code(c.call('/v1/groups/g')[1]), code(c.call(f'/v1/groups/g/workers?worker={worker}', method='DELETE')[1])]
verdict('TOO_LARGE' in errors, f'showing and leaving the group end with {errors}')
