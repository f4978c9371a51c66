"""Verdicts, waits and processes. Nothing here cleans up: a test's namespaces and folder end with it."""
import concurrent.futures, itertools, os, resource, subprocess, sys, threading, time
from pathlib import Path

if 'RIG_JAR' not in os.environ:
    sys.exit('Start this with testing/known-issues/run, which gives it a network of its own.')

CONTROL = '--control' in sys.argv
SUITE = Path(__file__).resolve().parent.parent
ROOT = SUITE.parent.parent
JAR = os.environ['RIG_JAR']
BRAID = str(Path(JAR).parent.parent / 'bin/braid')
now, sleep = time.monotonic, time.sleep
_began, _numbers = now(), itertools.count()


def say(*words):
    print(f'[{now() - _began:5.1f}]', *words, flush=True)


def verdict(shown, seen):
    """Ends the test. Say `shown` only for the bug's own symptom: any other trouble must raise."""
    print(' '.join(seen.split()), flush=True)
    os._exit(10 if shown else 11)


def until(test, seconds, pause=.3):
    """Returns the first true result of test, or its last."""
    end = now() + seconds
    while not (result := test()) and now() < end:
        sleep(pause)
    return result


def need(what, test, seconds=90, pause=.3):
    assert (result := until(test, seconds, pause)), f'waited {seconds} s in vain for {what}'
    return result


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def together(work, items):
    """Returns work(item) for all items, which are worked on at once."""
    with concurrent.futures.ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))


def sh(*words, check=True, timeout=120, **more):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=timeout, **more)
    assert not (check and done.returncode), f'{" ".join(map(str, words))[:200]}: {done.stdout[-500:]} {done.stderr[-500:]}'
    return done


class Program(subprocess.Popen):
    """A process whose output goes to a log."""

    def __init__(self, name, *words, **more):
        self.log = Path(f'{name}-{next(_numbers)}.log')
        with self.log.open('w') as log:
            super().__init__(list(map(str, words)), **{'stdout': log, 'stderr': log, 'text': True, **more})

    def alive(self):
        return self.poll() is None

    def stop(self):
        self.terminate()
        self.wait(60)

    def lines(self, containing=''):
        return [line for line in self.log.read_text(errors='replace').splitlines() if containing in line]

    def result(self, seconds):
        """Returns the output of a program that must succeed."""
        assert self.wait(seconds) == 0, '\n'.join(self.lines()[-10:])
        return self.lines()


def _give_up(*failure):
    sys.__excepthook__(*failure)
    os._exit(2)  # An orderly exit can hang in a Kafka client.


sys.excepthook = _give_up
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.environ['BRAID_JAVA_OPTS'] = '-Xmx256m'
sh('ip', '-batch', '-', input='link set lo up\nlink add hub type bridge\naddr add 10.201.0.1/24 dev hub\nlink set hub up\n')
