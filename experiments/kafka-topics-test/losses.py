"""Deleted records, added partitions and compaction, across a loss: `shards` (the catalog survives), `all` or `restore`."""
from rig import *
how = sys.argv[1]
c = Cluster(6 if how == 'shards' else 3, cluster_shards=6 if how == 'shards' else 3)
P, log = (6 if how == 'shards' else 2), {}
def put(topic, p, tag, count=50, **more): log.setdefault((topic, p), []).extend(c.write(topic, p, batch(tag, count, **more)))
def each(work, items):
    import concurrent.futures
    return list(concurrent.futures.ThreadPoolExecutor(8).map(work, items))
for t in 'early', 'late', 'grown', 'lategrown': assert not c.create(t, P)
assert not c.create('comp', P, cleanup_policy='compact,delete', max_compaction_lag_ms=2000, retention_ms=3600000)
for t in 'early', 'late', 'grown', 'lategrown', 'comp': c.cli('table', 'set', t, '--partitioner', 'any')
each(lambda tp: put(*tp, 'a', deletes=True), [(t, p) for t in ('early', 'late', 'grown', 'lategrown', 'comp') for p in range(P)])
for p in range(P): assert c.delete('early', p, 20) == 20
assert not c.grow('grown', P + 1); sleep(1); put('grown', P, 'a')
until(lambda: len(c.read('comp', 0)[0]) == 20)
saved = {k: list(v) for k, v in log.items()}
if how == 'restore': c.back_up()
else: sleep(2); c.stop(c.size - 1)
assert not c.grow('lategrown', P + 1); sleep(1)
each(lambda tp: put(*tp, 'b', keys=10), [*log, ('lategrown', P)])
for p in range(P): assert (r := c.delete('late', p, 70)) == 70, r
for p in range(P): assert (r := c.delete('comp', p, 35)) == 35, r
say('the loss')
if how == 'restore': c.restore()
else:
    c.kill(c.size - 2, c.size - 3); c.start(c.size - 1); sleep(5); c.recover()
    for n in c.size - 2, c.size - 3: shutil.rmtree(f'data{n}'); c.start(n)
    c.wait()
c.cli('group', 'accept-new', '--force'); c.cli('cluster', 'set', '--retention', '24h', '--force')
del c.admins
say('growth again:', c.grow('lategrown', P + 1)); sleep(1)
lost = {tp for tp in log if c.offset(*tp, OffsetSpec.latest()) != len(log[tp])}
say('lost', sorted(lost))
for tp in lost: log[tp] = list(saved.get(tp, []))
start = lambda t: {'early': 20, 'late': 70 if how == 'shards' else 0, 'comp': 35 if how == 'shards' else 0}.get(t, 0)
def check(when):
    for tp, read in zip(log, each(lambda tp: c.read(*tp), log)):
        owed = [r for r in log[tp] if r[0] >= start(tp[0])]
        expect(is_compaction_of(owed, read) if tp[0] == 'comp' else read == (owed, None), when, tp, 'from earliest', c.offset(*tp, OffsetSpec.earliest()), brief(read), 'owed', len(owed))
check('before new records')
each(lambda tp: put(*tp, 'c', 100, keys=5), log)
check('with new records')
for tp, read in zip(lost, each(lambda tp: c.read(*tp, 80 if tp in saved else 30), lost)): expect(read == ([], 'TOPIC_AUTHORIZATION_FAILED'), 'at a lost offset', tp, brief(read))
until(lambda: len(c.read('comp', 0)[0]) <= 20)
c.stop(); c.start(*range(c.size)); c.wait()
check('compacted and restarted')
for tp in sorted(lost):
    cut = log[tp][-3][0]
    expect((r := c.delete(*tp, cut)) == cut and c.read(*tp) == (log[tp][-3:], None), 'deleting in the new era', tp, r)
finish()
