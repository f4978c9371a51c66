"""Topics that 0.6.1 wrote, and changes of cleanup.policy after records have gone."""
from rig import *
c = Cluster(braid=os.environ['OLD_BRAID'], cluster_shards=3)
log = {}
def put(t, tag, count=50, p=0, **more): log.setdefault((t, p), []).extend(c.write(t, p, batch(tag, count, **more)))
for t in 'tocomp', 'del', 'grow', 'trimmed', 'gone': assert not c.create(t, 2); put(t, 'a', deletes=True); put(t, 'a', p=1)
c.stop(); c.braid = BRAID; c.start(0, 1, 2); c.wait(); del c.admins
say(c.cli('cluster', 'upgrade', check=False))
for tp in log: expect((r := c.read(*tp)) == (log[tp], None), 'upgraded', tp, brief(r))
assert not (r := c.alter('tocomp', cleanup_policy='compact', max_compaction_lag_ms=2000)), r
assert not (r := c.alter('trimmed', retention_ms=2000)), r
expect(c.delete('del', 0, 20) == 20 and c.read('del', 0) == (log['del', 0][20:], None) and c.read('del', 0, 19)[1] and c.read('del', 0, 0)[1] and c.read('del', 1) == (log['del', 1], None), 'deleted records')
c.cli('table', 'set', 'grow', '--partitioner', 'any')
assert not (r := c.grow('grow', 5)), r
for p in range(5): put('grow', 'b', p=p)
for p in range(5): expect((r := c.read('grow', p)) == (log['grow', p], None), 'grown', p, brief(r))
assert not c.drop('gone') and not c.create('gone', 2); c.cli('table', 'set', 'gone', '--partitioner', 'any'); new = c.write('gone', 0, batch('n', 100))
expect(c.read('gone', 0) == (new, None) and c.read('gone', 0, 30) == ([], 'TOPIC_AUTHORIZATION_FAILED'), 'made again', new[0])
assert not c.create('flip', 1, cleanup_policy='compact', max_compaction_lag_ms=2000); put('flip', 'a', deletes=True)
assert not c.create('both', 1, cleanup_policy='compact,delete', max_compaction_lag_ms=2000, retention_ms=8000); put('both', 'a')
assert not c.create('cut', 1); put('cut', 'a'); assert c.delete('cut', 0, 40) == 40
assert not c.create('flipkept', 1, cleanup_policy='compact', max_compaction_lag_ms=2000, retention_ms=3600000); put('flipkept', 'a')
assert not c.create('lag', 1, cleanup_policy='compact', min_compaction_lag_ms=3600000, retention_ms=1000); put('lag', 'a')
assert not c.create('size', 1, cleanup_policy='compact', retention_bytes=1000); put('size', 'a' * 2000, 3000, deletes=True)
put('tocomp', 'b', keys=5)
until(lambda: len(c.read('tocomp', 0)[0]) <= 20 and len(c.read('flip', 0)[0]) <= 20 and len(c.read('flipkept', 0)[0]) <= 20)
expect(is_compaction_of(log['tocomp', 0], r := c.read('tocomp', 0)), 'old data compacted', brief(r))
expect(not is_compaction_of(log['tocomp', 0], (r[0][1:], None)), 'a planted loss is noticed')
until(lambda: c.read('trimmed', 0, 10)[1])
say('to compact:', c.alter('trimmed', cleanup_policy='compact', max_compaction_lag_ms=2000), c.alter('cut', cleanup_policy='compact', max_compaction_lag_ms=2000))
say('to delete:', c.alter('flip', cleanup_policy='delete', retention_ms=2000), c.alter('flipkept', cleanup_policy='delete'))
put('trimmed', 'b', keys=5); put('flip', 'b', keys=10, deletes=True); put('cut', 'b', keys=3)
sleep(3); r = c.read('flipkept', 0); say('compact to delete, within retention.ms:', brief(r), '; from 10:', brief(c.read('flipkept', 0, 10)))
until(lambda: c.read('flip', 0, 60)[1])
say('to compact again:', c.alter('flip', cleanup_policy='compact')); put('flip', 'c', keys=2)
for _ in range(2):
    for start in 0, 10: expect((r := c.read('trimmed', 0, start))[1], 'expired before compaction began, from', start, brief(r))
    expect(is_compaction_of(log['trimmed', 0][50:], r := c.read('trimmed', 0)), 'trimmed, from earliest', brief(r))
    expect(is_compaction_of(log['flip', 0][100:], r := c.read('flip', 0)), 'no value of the first compaction', brief(r))
    expect((r := c.read('flip', 0, 60))[1], 'expired between compactions', brief(r))
    expect(is_compaction_of(log['cut', 0][40:], r := c.read('cut', 0)), 'deleted, then compacted', brief(r))
    expect((r := c.read('lag', 0)) == (log['lag', 0], None), 'min lag', brief(r))
    expect(is_compaction_of(log['size', 0], r := c.read('size', 0)), 'size limit', brief(r))
    sleep(10)
until(lambda: not c.read('both', 0)[0])
put('both', 'b', keys=5)
expect((r := c.read('both', 0, 35))[1], 'compact,delete: expired unread', brief(r))
finish()
