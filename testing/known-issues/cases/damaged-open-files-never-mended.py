"""Two replicas each have a flipped bit in the directory of another window of a shard's open file. The third disk is new.

Control: the bits lie in the windows' blocks."""
from rig import *


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def directories(data):
    """Yields the offset of each small frame after the header whose checksum holds."""
    number = lambda at: int.from_bytes(data[at:at + 4], 'big')
    at = 24 + number(16)
    while (at := data.find(b'\0\0', at)) >= 0:
        if 20 < number(at) < 2000 and data[at + 8:at + 9] == b'\0' and crc32c(data[at + 8:at + 8 + number(at)]) == number(at + 4):
            yield at
        at += 1


c = Cluster(cluster_shards=1).up(orders=4)
writer = Writer(c, 'orders', [0, 1, 2])
writer.megabytes(16)
sleep(2)
c.stop()
for node, window in (0, 2), (1, 5):
    path = Path(c.files(node, 'history.0.')[0])
    data = bytearray(path.read_bytes())
    data[list(directories(data))[window] + (100_000 if CONTROL else 12)] ^= 1
    path.write_bytes(data)
c.wipe(2)
c.start()
until(lambda: c.status(0).get('available'), 40)
got, error = c.read('orders')
assert c.running() == [0, 1, 2]
verdict(error, f'every window is sound on some disk, and a read gave {len(got)} of {writer.saved} changes, with the error {error}')
