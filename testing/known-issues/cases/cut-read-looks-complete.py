"""An HTTP/1.0 read of lines, as nginx makes by default, passes a hop that turns a reset into a close. The node is killed midway.

Control: no hop."""
import contextlib, socket, subprocess
from rig import *

c = Cluster(1).up(orders=48)
writer = Writer(c, 'orders', [0])
writer.megabytes(40)
hop = socket.create_server(('127.0.0.1', 8080))


def copy(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def relay():
    near, far = hop.accept()[0], c.socket()
    background(copy, near, far)
    copy(far, near)


background(relay)
address = c.address(0, 1) if CONTROL else '127.0.0.1:8080'
curl = Program('curl', 'curl', '--http1.0', '-sSf', f'http://{address}/v1/feeds/orders/changes?format=lines&from=earliest&until_now=true', stdout=subprocess.PIPE)
assert 'key' in curl.stdout.readline()
c.kill()
lines = 1 + len(curl.stdout.readlines())
assert lines < writer.saved, 'the read was over before the node died'
verdict(curl.wait() == 0, f'curl got {lines} of {writer.saved} lines, and exited with {curl.wait()}')
