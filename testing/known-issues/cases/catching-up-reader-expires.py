"""Syncs get 20 ms slower while a reader catches up from 12 s behind 20 MB a second of writes. The pace goes by cores, so nodes see four.

Control: the disks stay fast."""
import subprocess
from rig import *

c = Cluster(heap='768m -XX:ActiveProcessorCount=4', retention='25s', testing_fault_switch='true').up(flood=1024)
slower = java('SlowDisks.java', c.servers(), 20, 200, stdin=subprocess.PIPE)
reader = java('CatchUp.java', c.servers(), heap='1g')
need('the reader', lambda: reader.lines('has begun'), pause=.02)
if not CONTROL:
    slower.stdin.close()
seen = reader.result(200)[-1]
assert seen.startswith(('caught up', 'still', 'CURSOR_EXPIRED')), seen
verdict(not seen.startswith('caught up'), f'the reader: {seen}')
