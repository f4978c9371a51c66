"""A table is dropped and made again. A recipe that stops with an error counts as right.

Control: its rows are deleted instead."""
from rig import *
from rig.connect import Recipe

CREATE = 'create table stops (id int primary key, note text); alter table stops replica identity full;'
recipe = Recipe(Cluster(1).up(), 'stops', CREATE + "insert into stops select n, 'old' from generate_series(1, 10) n;")
recipe.postgres.sql(('delete from stops;' if CONTROL else 'drop table stops;' + CREATE) + "insert into stops values (99, 'end');")
need('the last row', lambda: recipe.stopped() or any('"end"' in row for row in recipe.copy()))
assert not (CONTROL and recipe.stopped())
right = until(lambda: recipe.stopped() or recipe.copy() == recipe.source(), 5)
verdict(not right, f'the copy has {len(recipe.copy())} rows and the source {len(recipe.source())}, and the recipe {"has stopped" if recipe.stopped() else "runs on"}')
