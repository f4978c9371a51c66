"""A table is made, and a row is inserted and updated in the same transaction.

Control: the table is there before the source."""
from rig import *
from rig import postgres

make = 'create table jobs (id int primary key, state text);'
c = Cluster(1).up()
postgres.follow(c, 'create table orders (id int primary key);' + make * CONTROL)
postgres.sql(make * (not CONTROL) + "insert into jobs values (1, 'new'); update jobs set state = 'done'")
postgres.await_live(c, 'public.jobs')
states = lambda: [row['after']['state'] for row in postgres.rows(c, 'public.jobs')]
need('the row', lambda: 'done' in states())
verdict('new' not in states(), f'the row had the states {states()}')
