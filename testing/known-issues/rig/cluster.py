"""Real nodes, reached by the command line and by HTTP."""
import base64, glob, json, os, re, shutil, signal, socket, ssl, subprocess
from datetime import datetime, timezone
from http.client import HTTPConnection, HTTPException, HTTPSConnection

from .base import *


def changes(keys, value='v'):
    """Returns the body of a write."""
    return ''.join(json.dumps({'key': key, 'value': value}) + '\n' for key in keys)


def keys(prefix, count):
    return [f'{prefix}{i}' for i in range(count)]


def code(answer):
    return answer.get('error', {}).get('code') if isinstance(answer, dict) else None


class Cluster:
    """Settings are written with _ for a dot. Nodes that are `apart` each have a host of their own, and can be cut off."""

    def __init__(self, size=3, heap='512m', apart=False, secure=False, **settings):
        self.size, self.heap, self.apart, self.nodes, self.hosts, self.env, self.admin = size, heap, apart, {}, {}, {}, None
        self.settings = {name.replace('_', '.'): value for name, value in settings.items()}
        if apart:
            self.settings['insecure'] = 'true'
        if secure:
            sh(BRAID, 'security', 'init', '--dir', 'security', '--hosts', '127.0.0.1')
            self.settings['security'] = os.path.abspath('security/hosts/127.0.0.1')
            self.admin, self.tls = Path('security/first.token').read_text().strip(), ssl.create_default_context(cafile='security/ca.pem')
            os.environ.update(BRAID_CA=os.path.abspath('security/ca.pem'), BRAID_TOKEN=self.admin)

    def host(self, n): return f'10.201.0.{10 + n}' if self.apart else '127.0.0.1'
    def port(self, n): return 7400 + 3 * n
    def address(self, n, plus=0): return f'{self.host(n)}:{self.port(n) + plus}'
    def running(self): return [n for n, node in sorted(self.nodes.items()) if node.alive()]
    def servers(self, *nodes): return ','.join(map(self.address, nodes or self.running()))
    def kafka(self, *nodes): return ','.join(self.address(n, 2) for n in nodes or self.running())
    def data(self, n): return os.path.abspath(f'disk{n}/data')
    def files(self, n, prefix): return sorted(glob.glob(f'{self.data(n)}/{prefix}*'))

    def inside(self, n):
        """Returns the words that run a command on a node's host."""
        if not self.apart:
            return []
        if n not in self.hosts:
            holder = subprocess.Popen(['unshare', '--net', 'sh', '-c', 'echo; exec sleep infinity'], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.hosts[n] = ['nsenter', '-t', holder.pid, '-n']
            sh('ip', '-batch', '-', input=f'link add v{n} type veth peer name eth0 netns {holder.pid}\nlink set v{n} master hub up\n')
            sh(*self.hosts[n], 'ip', '-batch', '-', input=f'link set lo up\naddr add {self.host(n)}/24 dev eth0\nlink set eth0 up\n')
        return self.hosts[n]

    def set_clock(self, n, seconds):
        """Sets a node's wall clock ahead, from its next start on."""
        self.env[n] = {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': f'{seconds:+d}s',
                       'FAKETIME_DONT_FAKE_MONOTONIC': '1', 'FAKETIME_FORCE_MONOTONIC_FIX': '0'}

    def start(self, *nodes, **own):
        for n in nodes or range(self.size):
            settings = {'id': n, 'data': self.data(n), 'listen': self.address(n), 'cluster.size': self.size,
                        'cluster.founders': self.servers(*range(min(3, self.size))), **self.settings, **own}
            Path(f'node{n}.conf').write_text(''.join(f'{name} = {value}\n' for name, value in settings.items()))
            os.makedirs(f'disk{n}', exist_ok=True)
            self.nodes[n] = Program(f'node{n}', *self.inside(n), BRAID, 'node', 'run', '--config', f'node{n}.conf', env={
                **os.environ, 'BRAID_JAVA_OPTS': f'-Xms128m -XX:MinHeapSize=128m -XX:TieredStopAtLevel=1 -Xmx{self.heap}', **self.env.get(n, {})})
        return self

    def up(self, **tables):
        """Starts all nodes, founds the cluster if this is their first start, and makes tables with so many partitions."""
        is_new = not self.nodes
        self.start()
        if is_new:
            self.cli('cluster', 'init', '--wait', '90s')
        self.wait()
        for name, partitions in tables.items():
            self.table(name, partitions)
        return self

    def _send(self, how, *nodes):
        for n in nodes:
            self.nodes[n].send_signal(how)

    def stop(self, *nodes, how=signal.SIGTERM):
        nodes = nodes or self.running()
        self._send(how, *nodes)
        for n in nodes:
            self.nodes[n].wait(60)

    def kill(self, *nodes): self.stop(*nodes, how=signal.SIGKILL)
    def pause(self, *nodes): self._send(signal.SIGSTOP, *nodes)

    def death(self, n):
        """Returns the last words of a node that has ended."""
        return None if self.nodes[n].alive() else self.nodes[n].lines()[-1]

    def wipe(self, *nodes):
        for n in nodes:
            shutil.rmtree(self.data(n))

    def back_up(self, how=signal.SIGTERM):
        """Stops all nodes, copies their disks, and starts them again."""
        self.stop(how=how)
        for n in range(self.size):
            sh('cp', '-a', '--sparse=always', self.data(n), f'backup{n}')
        self.taken = datetime.now(timezone.utc).isoformat()
        self.up()

    def restore(self, start=True):
        self.stop()
        history = os.urandom(8).hex()
        for n in range(self.size):
            self.wipe(n)
            sh('cp', '-a', '--sparse=always', f'backup{n}', self.data(n))
            sh(BRAID, 'node', 'restore', self.data(n), '--history', history, '--taken', self.taken)
        if start:
            self.up()

    def cut(self, node, *others):
        """Drops all packets between a node and others, by default all. Clients still reach it."""
        peers = ', '.join(self.host(n) for n in others or self.nodes if n != node)
        sh(*self.inside(node), 'nft', '-f', '-', input=f'''table ip cut {{
            chain i {{ type filter hook input priority 0; ip saddr {{ {peers} }} drop; }}
            chain o {{ type filter hook output priority 0; ip daddr {{ {peers} }} drop; }}
        }}''')

    def heal(self, node):
        sh(*self.inside(node), 'nft', 'delete', 'table', 'ip', 'cut')

    def command(self, *words, via=None):
        return [BRAID, *words, '--server', self.servers() if via is None else self.address(via)]

    def cli(self, *words, via=None, **more):
        return sh(*self.command(*words, via=via), **more)

    def token(self, name, *rights):
        self.cli('token', 'create', name, *rights, '--out', f'{name}.token')
        return Path(f'{name}.token').read_text().strip()

    def connect(self, via=None, timeout=30):
        n = self.running()[0] if via is None else via
        if self.admin:
            return HTTPSConnection(self.host(n), self.port(n) + 1, timeout=timeout, context=self.tls)
        return HTTPConnection(self.host(n), self.port(n) + 1, timeout=timeout)

    def socket(self, via=0):
        """Returns a bare connection to a node's HTTP port."""
        connection = self.connect(via)
        connection.connect()
        return connection.sock

    def call(self, path, body=None, via=None, method=None, token=None, timeout=30):
        """Returns the status, or 0 if no whole answer came, and the body."""
        connection, token = self.connect(via, timeout), token or self.admin
        try:
            connection.request(method or ('GET' if body is None else 'POST'), path, json.dumps(body) if isinstance(body, dict) else body,
                               {'Authorization': f'Bearer {token}'} if token else {})
            answer = connection.getresponse()
            text = answer.read().decode()
            return answer.status, json.loads(text) if text.startswith('{') else text
        except (OSError, HTTPException) as failure:
            return 0, {'error': {'code': 'NO_ANSWER', 'message': repr(failure), 'retryable': True}}
        finally:
            connection.close()

    def settle(self, *request, **more):
        """Repeats a request for a while, until it succeeds or fails for good."""
        end = now() + 40
        while code(answer := self.call(*request, **more)[1]) and answer['error']['retryable'] and now() < end:
            sleep(.5)
        return answer

    def must(self, path, *request, **more):
        assert not code(answer := self.settle(path, *request, **more)), f'{path[:80]}: {answer}'
        return answer

    def status(self, via=None):
        status, answer = self.call('/v1/status', via=via, timeout=5)
        return answer if status == 200 else {}

    def wait(self, state='healthy', via=None):
        asked = self.running() if via is None else [via]
        assert until(lambda: all(self.status(n).get(state) for n in asked), 90), f'not {state}: {[self.status(n).get("problems") for n in asked]}'
        return self

    def in_threes(self):
        """Checks that nodes 0 to 2 hold the first shards, nodes 3 to 5 as many of the next, and so on, as in a new cluster."""
        replicas = [sorted(shard['replicas']) for shard in self.status()['shards'] if shard['shard'] >= 0]
        assert replicas == [[n, n + 1, n + 2] for n in range(0, self.size, 3) for _ in range(3 * len(replicas) // self.size)], replicas
        return self

    def recovers(self, which='all', via=None, inside=False):
        """Previews a recovery and applies it, with `inside` from that node's side of a cut. Returns whether it was applied."""
        command = [*(self.inside(via) if inside else ()), *self.command('cluster', 'recover', which, '--json', via=via)]
        if sh(*command, check=False).returncode:
            return False
        done = sh(*command, '--force', check=False)
        if permit := re.search(r'allow-recovery-\w+', done.stdout + done.stderr):
            Path(self.data(self.running()[0] if via is None else via), permit[0]).touch()
            done = sh(*command, '--force', check=False)
        return '"applied":true' in done.stdout.replace(' ', '')

    def recover(self, which='all', via=None, inside=False):
        """Forces a recovery as soon as the cluster has noticed that it needs one."""
        need('the recovery', lambda: self.recovers(which, via, inside))

    def table(self, name, partitions=48, **more):
        answer = self.settle('/v1/tables', {'name': name, 'partitions': partitions, **more})
        assert code(answer) in (None, 'ALREADY_EXISTS'), answer

    def put(self, table, keys, value='v', via=None):
        """Saves each change exactly once, and returns where."""
        writer = self.must(f'/v1/tables/{table}/writers', '', via)['writer']
        return self.must(f'/v1/tables/{table}/changes?writer={writer}&number=1', changes(keys, value), via)['changes']

    def cursor(self, feed, query=''):
        return self.must(f'/v1/feeds/{feed}/changes?from=latest&wait=0s{query}')['cursor']

    def read(self, feed, start='earliest', **more):
        """Reads until now. Returns the changes, and the code of the error that ended the read, if any."""
        got = []
        while not code(page := self.settle(f'/v1/feeds/{feed}/changes?from={start}&until_now=true&limit=10000', **more)):
            got += page['changes']
            onward = page.get('hand_off') or {}
            if onward.get('retired') or page['finished'] and not onward:
                break
            start = onward.get('resume', page['cursor'])
        return got, code(page)

    def read_all(self, feed, **more):
        got, error = self.read(feed, **more)
        assert not error, f'reading {feed} ended with {error}'
        return got


class Writer:
    """A numbered HTTP writer of values that do not compress."""

    def __init__(self, cluster, table, nodes):
        self.cluster, self.path, self.nodes = cluster, f'/v1/tables/{table}/changes', itertools.cycle(nodes)
        self.id = cluster.must(f'/v1/tables/{table}/writers', '', nodes[0])['writer']
        self.number, self.saved, self.error, self.body = 1, 0, None, None

    def write(self, count, size, seconds=60):
        """Returns whether the request was acknowledged in time. If not, the next call retries it."""
        self.body = self.body or ''.join('{"key":"k%d","value":"%s"}\n' % (self.saved + i, base64.b64encode(os.urandom(size * 3 // 4)).decode())
                                         for i in range(count))
        return until(self._send, seconds, .1)

    def _send(self):
        status, answer = self.cluster.call(f'{self.path}?writer={self.id}&number={self.number}', self.body, next(self.nodes), timeout=12)
        self.error = code(answer)
        if status == 200:
            self.number, self.saved, self.body = self.number + 1, self.saved + len(answer['changes']), None
        return status == 200

    def megabytes(self, count, size=2000):
        for _ in range(count):
            assert self.write((1 << 20) // size, size), f'a write failed: {self.error}'
