"""A large table is truncated and written to, and then a row is added to another.

Control: the row is added first."""
from rig import *
from rig import postgres

ROWS = 50000
c = Cluster(1).up()
postgres.follow(c, f"""create table orders (id int primary key); create table stock (id int primary key);
                       insert into orders select generate_series(1, {ROWS})""")
postgres.await_live(c, 'public.stock')
c.cli('feed', 'create', 'both', '--tables', 'shop.public.orders,shop.public.stock')
for statement in ['truncate orders; insert into orders values (1)', 'insert into stock values (1)'][::-1 if CONTROL else 1]:
    postgres.sql(statement)
need('the row', lambda: postgres.rows(c, 'public.stock'))
changes = c.read_all('both')
before = [change['table'] for change in changes].index('shop.public.stock') - ROWS
verdict(before > ROWS / 2, f'the row waited for {before} deletes')
