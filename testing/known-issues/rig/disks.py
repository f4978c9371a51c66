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
