"""A table is dropped, to which a regclass value in another table points.

Control: a backfill follows."""
from rig import *
from rig import postgres

c = Cluster(1).up()
postgres.follow(c, """create table orders (id int primary key, kept_in regclass); create table shelf (id int primary key);
                      insert into orders values (1, 'shelf')""")
postgres.sql('drop table shelf')
need('the drop', lambda: len(c.must('/v1/sources/shop')['captured']) == 1)
if CONTROL:
    c.cli('source', 'backfill', 'shop')
latest = lambda: postgres.rows(c, 'public.orders')[-1]['after']['kept_in']
until(lambda: latest().isdigit(), 10)
verdict(not latest().isdigit(), f'the value is {latest()}')
