"""Small disks for nodes. Make them before the node starts."""
import contextlib

from .base import *


def small_disk(n, megabytes):
    os.mkdir(f'disk{n}')
    sh('mount', '-t', 'tmpfs', '-o', f'size={megabytes}m', 'tmpfs', f'disk{n}')


def is_full(n):
    disk = os.statvfs(f'disk{n}')
    return disk.f_bavail * disk.f_frsize < 512 << 10


def fill(n):
    """Takes all the room, as another program might."""
    with open(f'disk{n}/other', 'ab', buffering=0) as other:
        for size in 1 << 20, 4096:
            with contextlib.suppress(OSError):
                while True:
                    other.write(bytes(size))


def faulty_disk(cluster, n):
    """Returns a function that sets the disk's fault, in the words of baddisk.c."""
    sh('gcc', '-shared', '-fPIC', '-O1', '-U_FORTIFY_SOURCE', '-o', 'baddisk.so', SUITE / 'programs/baddisk.c', '-ldl')
    cluster.env[n] = {'LD_PRELOAD': os.path.abspath('baddisk.so'), 'BAD_DISK': os.path.abspath(f'disk{n}')}
    return Path(f'disk{n}.fault').write_text


def files_with(text):
    """Returns the files of all nodes that hold a text."""
    return sh('grep', '-rlsF', text, *Path().glob('disk*'), check=False).stdout.split()
