"""A migration drops a followed table's primary key, and updates the table at once.

Control: it sets REPLICA IDENTITY FULL first."""
from rig import *
from rig import postgres

c = Cluster(1).up()
postgres.follow(c, 'create table orders (id int primary key); insert into orders values (1)')
migration = 'alter table orders drop constraint orders_pkey; update orders set id = 2'
done = postgres.sql('alter table orders replica identity full;' * CONTROL + migration, check=False)
assert not done.returncode or 'replica identity' in done.stderr, done.stderr
verdict(done.returncode, done.stderr or 'the update worked')
