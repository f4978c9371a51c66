"""A table is made, a row is inserted and updated, and the table is renamed, all in one transaction.

Control: the table is made under its last name."""
from rig import *
from rig import postgres

made = 'jobs' if CONTROL else 'draft'
c = Cluster(1).up()
postgres.follow(c, 'create table orders (id int primary key)')
postgres.sql(f"create table {made} (id int primary key, state text); insert into {made} values (1, 'new'); update {made} set state = 'done';"
             + 'alter table draft rename to jobs' * (not CONTROL))
postgres.await_live(c, 'public.jobs')
states = lambda: [row['after']['state'] for row in postgres.rows(c, 'public.jobs')]
need('the row', lambda: 'done' in states())
verdict('new' not in states(), f'the row had the states {states()}')
