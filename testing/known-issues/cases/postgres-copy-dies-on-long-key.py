"""The example PostgresCopy meets a key of 4,000 bytes, a quarter of the limit.

Control: 400 bytes."""
import base64
from rig import *
from rig.postgres import Postgres

c, postgres = Cluster(1).up(orders=1), Postgres()
c.put('orders', [base64.b64encode(os.urandom(300 if CONTROL else 3000)).decode(), 'order-2'])
sh('javac', '-nowarn', '-cp', JAR, '-d', 'classes', *ROOT.glob('examples/src/main/java/braid/examples/Postgres*.java'))
copy = java('braid.examples.PostgresCopy', c.servers(), 'orders', 'copy', 'jdbc:postgresql://127.0.0.1/postgres?user=postgres',
            classpath=f'classes:{JAR}:{jars("connect")}')
need('a copy or a failure', lambda: not copy.alive() or postgres.sql('select count(*) from braid_rows', check=False).strip() == '2')
assert copy.alive() or copy.lines('index row'), copy.lines()
verdict(not copy.alive(), 'both changes were copied' if copy.alive() else copy.lines('index row')[0])
