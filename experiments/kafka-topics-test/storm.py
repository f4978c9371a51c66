"""Load, kills, pauses, restarts and moves, while topics are compacted, cut, grown, and deleted and made again."""
from rig import *
from collections import Counter, defaultdict
dice, seconds = random.Random(int(sys.argv[1])), int(sys.argv[2])
c = Cluster(cluster_moves='true', cluster_shards=3)
size = {'comp': 3, 'tomb': 2, 'cut': 2, 'wide': 40, 'reborn': 2}
assert not c.create('comp', 3, cleanup_policy='compact', max_compaction_lag_ms=3000, delete_retention_ms=3600000)
assert not c.create('tomb', 2, cleanup_policy='compact', max_compaction_lag_ms=3000, delete_retention_ms=20000)
for t in 'cut', 'wide', 'reborn': assert not c.create(t, size[t])
for t in 'comp', 'cut', 'wide', 'tomb': c.cli('table', 'set', t, '--partitioner', 'any')
c.cli('feed', 'set', 'cut', '--compression', 'zstd'); c.cli('feed', 'set', 'tomb', '--compression', 'gzip')
acked, sent_at, failed, seen, scans, done, cuts, events = defaultdict(list), {}, Counter(), defaultdict(list), [], threading.Event(), Counter(), Counter()
threads, reborn = [], threading.Lock()
def background(work, *given):
    threads.append(threading.Thread(target=work, args=given, daemon=True)); threads[-1].start()
threading.excepthook = lambda e: finish(e.exc_type, e.exc_value, e.exc_traceback)
text = lambda raw: 'null' if raw is None else raw.decode()

def produce():
    sender, rnd, n = c.client(Producer, enable_idempotence=True, socket_timeout_ms=8000, linger_ms=30, topic_metadata_refresh_interval_ms=2000), random.Random(1), 0
    def on_ack(error, m, at):
        if error: failed[error.name()] += 1
        else: acked[m.topic(), m.partition()].append((m.offset(), text(m.key()), text(m.value()))); sent_at[m.topic(), m.partition(), m.offset()] = at
    while not done.is_set():
        for t in ['comp'] * 25 + ['tomb'] * 8 + ['cut'] * 25 + ['wide'] * (rnd.random() < .2):
            n += 1
            value = None if t in ('comp', 'tomb') and rnd.random() < .2 else f'{n}-' + 'x' * rnd.choice([5, 100, 400])
            try: sender.produce(t, key=f'k{int(2000 ** rnd.random())}', value=value, partition=rnd.randrange(size[t]), on_delivery=lambda e, m, at=now(): on_ack(e, m, at))
            except KafkaException: pass  # It has not yet heard of an added partition.
        sender.poll(0); sleep(.1)
    assert sender.flush(120) == 0

def recreate():
    for life in range(1, 99):
        with reborn:
            for p in 0, 1:
                sender = c.client(Producer, enable_idempotence=True, socket_timeout_ms=8000)
                for i in range(30 * life): sender.produce('reborn', value=f'{life}-{i}', partition=p, on_delivery=lambda e, m, life=life: e or acked[f'reborn{life}', m.partition()].append((m.offset(), 'null', text(m.value()))))
                sender.flush(120); keep.remove(sender)
        events['lives'] = life
        if done.wait(25): return
        until(lambda: str(c.drop('reborn')).startswith(('None', 'UNKNOWN_TOPIC')))
        until(lambda: str(c.create('reborn', 2)).startswith(('None', 'TOPIC_ALREADY')))

def consume(name, group, protocol, topics):
    reader = c.client(Consumer, group_id=group, group_protocol=protocol, auto_offset_reset='earliest', socket_timeout_ms=8000, topic_metadata_refresh_interval_ms=3000)
    reader.subscribe(topics, on_assign=lambda _, given: seen[name].extend(('given', tp.topic, tp.partition) for tp in given))
    while True:
        for m in reader.consume(500, .3):
            seen[name].append(('error', m.topic(), m.error().name()) if m.error() else ('record', m.topic(), m.partition(), m.offset(), text(m.key()), text(m.value())))

def scan():
    rnd = random.Random(2)
    while not done.wait(1):
        t = rnd.choice(['comp', 'tomb', 'cut']); p = rnd.randrange(size[t])
        end, cut = len(acked[t, p]), cuts[t, p]
        start = rnd.choice([OFFSET_BEGINNING, rnd.randrange(end + 1)])
        got, error = c.read(t, p, start, 15)
        scans.append((t, p, start, end, cut, cuts['asked', t, p], now(), [(o, k, v or 'null') for o, k, v in got], error))

def administer():
    rnd = random.Random(3)
    while not done.wait(8):
        p = rnd.randrange(size['cut'])
        read = [max([e[3] for n in names for e in list(seen[n]) if e[:3] == ('record', 'cut', p)] or [0]) for names in (['r1'], ['r2'])]
        cuts['asked', 'cut', p] = at = max(cuts['asked', 'cut', p], min(read) // 3)
        if isinstance(c.delete('cut', p, at), int): cuts['cut', p] = at; events['cuts'] += 1
        t = rnd.choice(['comp', 'cut', 'wide'])
        if str(c.grow(t, size[t] + 1)).startswith(('None', 'INVALID_PARTITIONS')): sleep(5); size[t] += 1; events['growths'] += 1

java = lambda *specs: spawn('java.log', 'java', '-Xmx256m', '-XX:TieredStopAtLevel=1', '-XX:+UseSerialGC', 'Reader', c.kafka, *specs)
java('j1,new,consumer,comp,wide,tomb', 'j2,new,consumer,comp,wide,tomb', 'j3,old,classic,comp,wide,tomb', 'j4,again,consumer,reborn,wide', 'j5,again2,classic,reborn,wide')
groups = {'new': (['j1', 'j2'], 'comp wide tomb'), 'old': (['j3'], 'comp wide tomb'), 'again': (['j4'], 'reborn wide'), 'again2': (['j5'], 'reborn wide')}
for name, protocol, topics in ('r1', 'consumer', 'comp cut wide'), ('r2', 'classic', 'cut tomb'), ('r3', 'consumer', 'reborn'):
    groups[name] = [name], topics
    threading.Thread(target=consume, args=(name, name, protocol, topics.split()), daemon=True).start()
for work in produce, recreate, scan, administer: background(work)
end = now() + seconds
while now() < end:
    sleep(dice.uniform(3, 7))
    n, fault = dice.randrange(3), dice.choice(['kill', 'kill', 'pause', 'restart', 'move', 'move'])
    say(fault, n); events[fault] += 1
    if fault == 'pause': c.nodes[n].send_signal(signal.SIGSTOP); sleep(dice.uniform(3, 10)); c.nodes[n].send_signal(signal.SIGCONT)
    elif fault == 'move':
        shards = [line.split()[0] for line in c.cli('shard', 'list', check=False).splitlines() if line[:1].isdigit()]
        i = dice.randrange(max(1, len(shards) - 1))
        say(c.cli('shard', *(['merge', *shards[i:i + 2]] if len(shards) > 3 else ['split', *shards[i:i + 1]]), check=False).strip()[:150])
    else: (c.kill if fault == 'kill' else c.stop)(n); sleep(dice.uniform(1, 5)); c.start(n)
    c.wait()
done.set()
for thread in threads: thread.join()
for t in 'comp', 'tomb':
    for p in range(size[t]):
        got, error = c.read(t, p); scans.append((t, p, OFFSET_BEGINNING, len(acked[t, p]), 0, 0, now(), [(o, k, v or 'null') for o, k, v in got], error))
say(dict(events), 'acknowledged', sum(map(len, acked.values())), 'failed', dict(failed))

def gaps(t, p, start, end, got, at):
    """Returns what is wrong with one unbroken read, which ended at a time and had to reach an offset."""
    log = acked[t, p]
    offsets, last = [r[0] for r in got], {key: offset for offset, key, _ in log}
    wrong = [('repeat or disorder', a, b) for a, b in zip(offsets, offsets[1:]) if b <= a] + [('not as acknowledged', r) for r in got if log[r[0]:r[0] + 1] != [r]]
    for offset in sorted(set(range(start, max([end] + offsets[-1:]))) - set(offsets)):
        _, key, value = log[offset]
        age = at - sent_at[t, p, offset]
        if t not in ('comp', 'tomb') or not (last[key] > offset or t == 'tomb' and value == 'null' and age > 20): wrong.append(('skipped', offset, key, value[:9], age))
    return wrong + [('deleted key is back', r) for r in {r[1]: r for r in got}.values() if r[2] != 'null' and last[r[1]] < end and last[r[1]] > r[0]]

def check_group(names, topics, seen):
    wrong, runs = [], defaultdict(list)
    for name in names:
        current = {}
        for kind, *e in seen[name]:
            if kind == 'given': current.pop(tuple(e), None)
            if kind == 'record':
                tp = (e[0] + e[4].split('-')[0] if e[0] == 'reborn' else e[0], e[1])
                if current.get(tuple(e[:2]), (None,))[0] != tp: runs[tp].append([]); current[tuple(e[:2])] = tp, runs[tp][-1]
                current[tuple(e[:2])][1].append(tuple(e[2:]))
    for (t, p), log in acked.items():
        if t.startswith('reborn') and 'reborn' in topics:
            got = sorted({r for run in runs[t, p] for r in run})
            if got != (log if t == f'reborn{events["lives"]}' else log[:len(got)]): wrong.append((t, p, len(got), got[:1], 'of', len(log), log[:1]))
        elif t in topics.split():
            wrong += [(t, p, 'repeat or disorder') for run in runs[t, p] if run != sorted(set(run))]
            wrong += [(t, p, w) for w in gaps(t, p, 0, len(log), sorted({r for run in runs[t, p] for r in run}), now())]
    return wrong

def check_groups():
    for name in 'j1 j2 j3 j4 j5'.split(): seen[name] = []
    for name, *e in (line.split() for line in open('java.log') if line.endswith('\n')): seen[name].append(tuple(int(w) if w.isdigit() else w for w in e))
    return {group: check_group(*groups[group], seen) for group in groups}
for (t, p), log in acked.items(): 
    if log and [r[0] for r in log] != list(range(log[0][0] * t.startswith('reborn'), log[-1][0] + 1)): expect(False, 'acknowledged offsets are not dense', t, p)
patience = now() + 60
while any((found := check_groups()).values()) and now() < patience: sleep(5)
for group, wrong in found.items():
    all_seen = [e for n in groups[group][0] for e in seen[n]]
    expect(not wrong, 'group', group, sum(e[0] == 'record' for e in all_seen), 'records', dict(Counter(' '.join(map(str, e[1:]))[:130] for e in all_seen if e[0] == 'error')), len(wrong), wrong[:3])
wrong = []
for t, p, start, end, cut, asked, at, got, error in scans:
    first = start if start >= 0 else min(got[0][0] if got else end, asked) if t == 'cut' else 0
    wrong += [(t, p, start, w) for w in gaps(t, p, first, 0 if error else end, got, at)]
    if got and got[0][0] < cut: wrong.append((t, p, 'a deleted record', got[0][0], cut))
    if error not in (None, 'STUCK') and not (t == 'cut' and start < asked): wrong.append((t, p, start, error))
expect(not wrong, len(scans), 'scans', dict(Counter(s[-1] for s in scans)), 'over gaps:', sum(bool(s[7]) and s[7][-1][0] - s[7][0][0] >= len(s[7]) for s in scans), wrong[:5])
say('tombstones that expired:', sum(len(set(latest(acked[s[:2]])) - set(s[7])) for s in scans[-2:]))
t, p, _, end, _, _, at, got, _ = [s for s in scans if s[:2] == ('comp', 0)][-1]
tombstone = next(r for r in latest(acked[t, p]) if r[2] == 'null')
for what, planted in {'lost tombstone': [r for r in got if r != tombstone], 'repeat': got + got[-1:], 'swap': got[1::-1] + got[2:], 'shift': [(o + 1, k, v) for o, k, v in got]}.items():
    expect(gaps(t, p, 0, end, planted, at), 'a planted', what, 'is noticed')
planted = list(seen['r1']); planted = [e for e in planted if e[:4] != ('record', 'cut', 0, 7)]
expect(check_group(*groups['r1'], {'r1': planted}), 'a planted skip of a group is noticed')
finish()
