"""Real nodes on the ports from $PORT, stock clients, and a plain model of a Kafka partition."""
import glob, json, os, random, shutil, signal, subprocess, sys, threading, time, urllib.request
from datetime import datetime, timezone
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic, OffsetSpec

BRAID, PORT, HERE = os.environ['BRAID'], int(os.environ['PORT']), os.path.dirname(os.path.abspath(__file__))
now, sleep, began, children, faults, keep = time.time, time.sleep, time.time(), [], [], []
os.environ.update(BRAID_JAVA_OPTS='-Xms96m -XX:MinHeapSize=96m -Xmx512m -XX:TieredStopAtLevel=1', TMPDIR=os.getcwd())

def say(*words): print(f'[{now() - began:5.1f}]', *words, flush=True)

def expect(holds, *what):
    say('ok   ' if holds else 'WRONG', *what)
    if not holds: faults.append(what)

def finish(*failure):
    if failure: sys.__excepthook__(*failure)
    for child in children: child.kill()
    say('VERDICT', 'could not finish' if failure else 'FAIL' if faults else 'PASS', f'({len(faults)} wrong)')
    os._exit(2 if failure else bool(faults))

sys.excepthook = finish
signal.signal(signal.SIGTERM, lambda *_: finish(TimeoutError, TimeoutError(), None))

def until(test, seconds=120):
    end = now() + seconds
    while not (result := test()):
        assert now() < end, 'waited in vain'
        sleep(.4)
    return result

def spawn(log, *words):
    children.append(subprocess.Popen(list(map(str, words)), stdout=open(log, 'a'), stderr=open(log + '.err', 'a')))
    return children[-1]

class Cluster:
    def __init__(self, size=3, braid=BRAID, **settings):
        self.size, self.braid, self.nodes = size, braid, {}
        self.settings = {'cluster.size': size, 'cluster.founders': self.at(range(3)), **{k.replace('_', '.'): v for k, v in settings.items()}}
        self.kafka = self.at(range(size), 2)
        self.start(*range(size))
        self.cli('cluster', 'init', '--wait', '120s')
        self.wait()
    def at(self, nodes, plus=0): return ','.join(f'127.0.0.1:{PORT + 3 * n + plus}' for n in nodes)
    def running(self): return [n for n, node in self.nodes.items() if node.poll() is None]
    def start(self, *nodes):
        for n in nodes:
            own = {'id': n, 'data': os.path.abspath(f'data{n}'), 'listen': self.at([n]), **self.settings}
            with open(f'node{n}.conf', 'w') as file: file.write(''.join(f'{k} = {v}\n' for k, v in own.items()))
            self.nodes[n] = spawn(f'node{n}.log', self.braid, 'node', 'run', '--config', f'node{n}.conf')
    def stop(self, *nodes, how=signal.SIGTERM):
        nodes = nodes or self.running()
        for n in nodes: self.nodes[n].send_signal(how)
        for n in nodes: self.nodes[n].wait(60)
    def kill(self, *nodes): self.stop(*nodes, how=signal.SIGKILL)
    def cli(self, *words, check=True):
        done = subprocess.run([self.braid, *map(str, words), '--server', self.at(self.running())], capture_output=True, text=True, timeout=150)
        assert not (check and done.returncode), (words, done.stdout, done.stderr)
        return done.stdout + done.stderr
    def status(self, n):
        try: return json.load(urllib.request.urlopen(f'http://{self.at([n], 1)}/v1/status', timeout=5))
        except OSError: return {}
    def wait(self): until(lambda: all(self.status(n).get('healthy') for n in self.running()))
    def back_up(self):
        self.stop()
        for n in range(self.size): subprocess.run(['cp', '-a', '--sparse=always', f'data{n}', f'backup{n}'], check=True)
        self.taken = datetime.now(timezone.utc).isoformat()
        self.start(*range(self.size)); self.wait()
    def restore(self):
        self.stop()
        for n in range(self.size):
            shutil.rmtree(f'data{n}'); os.rename(f'backup{n}', f'data{n}')
            subprocess.run([self.braid, 'node', 'restore', f'data{n}', '--history', 'second', '--taken', self.taken], check=True, capture_output=True)
        self.start(*range(self.size)); self.wait()
    def recover(self):
        until(lambda: '--force' in self.cli('cluster', 'recover', 'all', check=False) and '"applied":true' in self.cli('cluster', 'recover', 'all', '--force', '--json', check=False).replace(' ', ''))
    def client(self, kind, **settings):
        keep.append(kind({'bootstrap.servers': self.kafka, 'log_level': 0, 'client.id': f'c{len(keep)}', **{k.replace('_', '.'): v for k, v in settings.items()}}))
        return keep[-1]
    def admin(self, call):
        """Returns the result of one call, or the name of its error."""
        if not hasattr(self, 'admins'): self.admins = self.client(AdminClient, socket_timeout_ms=15000)
        try: return [each.result(70) for each in call(self.admins).values()][0]
        except KafkaException as refusal: return f'{refusal.args[0].name()}: {refusal.args[0].str()}'
    def create(self, topic, partitions, **config):
        return self.admin(lambda a: a.create_topics([NewTopic(topic, partitions, config={k.replace('_', '.'): str(v) for k, v in config.items()})]))
    def alter(self, topic, **config):
        entries = [ConfigEntry(k.replace('_', '.'), str(v), incremental_operation=AlterConfigOpType.SET) for k, v in config.items()]
        return self.admin(lambda a: a.incremental_alter_configs([ConfigResource('topic', topic, incremental_configs=entries)]))
    def grow(self, topic, count): return self.admin(lambda a: a.create_partitions([NewPartitions(topic, count)]))
    def drop(self, topic): return self.admin(lambda a: a.delete_topics([topic]))
    def delete(self, topic, p, offset):
        result = self.admin(lambda a: a.delete_records([TopicPartition(topic, p, offset)]))
        return getattr(result, 'low_watermark', result)
    def offset(self, topic, p, spec):
        result = self.admin(lambda a: a.list_offsets({TopicPartition(topic, p): spec}))
        return getattr(result, 'offset', result)
    def write(self, topic, p, records):
        """Returns (offset, key, value) of each record, as acknowledged."""
        sender, acks = self.client(Producer, enable_idempotence=True), []
        for key, value in records:
            sender.produce(topic, key=key, value=value, partition=p, on_delivery=lambda e, m, r=(key, value): acks.append((e or m.offset(), *r)))
        sender.flush(90); keep.remove(sender)
        assert len(acks) == len(records) and all(isinstance(a[0], int) for a in acks), (topic, acks[:2])
        return acks
    def read(self, topic, p, start=OFFSET_BEGINNING, seconds=25):
        """Returns the records up to the end, and the error that stopped them."""
        reader, got, end, error = self.client(Consumer, group_id='none', enable_auto_commit=False, enable_partition_eof=True, fetch_wait_max_ms=50, auto_offset_reset='error'), [], now() + seconds, 'STUCK'
        reader.assign([TopicPartition(topic, p, start)])
        while now() < end:
            if (m := reader.poll(.2)) is None: continue
            if not m.error(): got.append((m.offset(), m.key().decode(), m.value() and m.value().decode()))
            elif not m.error().name().startswith(('_TRANSPORT', '_ALL_BROKERS')):
                error = None if m.error().name() == '_PARTITION_EOF' else m.error().name()
                break
        threading.Thread(target=reader.close, daemon=True).start()  # That can hang once it has been refused.
        return got, error

def batch(tag, count, keys=20, deletes=False):
    return [(f'k{i % keys}', None if deletes and i % 7 == 3 else f'{tag}{i}') for i in range(count)]

def brief(read): return f'{len(read[0])} records {[r[0] for r in read[0][:1] + read[0][-1:]]}, {read[1]}'

def latest(log): return sorted({key: (offset, key, value) for offset, key, value in log}.values())

def is_compaction_of(log, read):
    got, error = read
    return not error and got == sorted(set(got)) and set(latest(log)) <= set(got) <= set(log)
