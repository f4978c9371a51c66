"""A group that has had a minimum epoch is dropped, and made again.

Control: it has had none."""
from rig import *

c = Cluster(1).up()
c.table('t', streams=1)


def epoch(**more):
    worker = c.must('/v1/groups/g/workers', {'feed': 't', **more})['worker']
    page = c.must(f'/v1/feeds/t/changes?group=g&worker={worker}&until_now=true')
    c.must(f'/v1/groups/g/workers?worker={worker}', method='DELETE')
    return int(page['commit']['streams'][0]['epoch'])


if not CONTROL:
    epoch(min_epoch=str(epoch() + (3_600_000 << 20)))  # What a clock that was an hour ahead had granted.
before = epoch()
c.cli('group', 'drop', 'g', '--force')
after = epoch()
verdict(after <= before, f'the epoch was {before} before the drop, and {after} after it')
