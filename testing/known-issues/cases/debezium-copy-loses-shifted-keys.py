"""One UPDATE shifts every value of a deferrable primary key by one. A recipe that stops with an error counts as right.

Control: old and new keys do not overlap."""
from rig import *
from rig.connect import Recipe

recipe = Recipe(Cluster(1).up(), 'stops', """create table stops (position int primary key deferrable, note text);
    insert into stops select n, 'stop ' || n from generate_series(1, 100) n;""")
recipe.postgres.sql(f"update stops set position = position + {1000 if CONTROL else 1}; insert into stops values (1, 'end');")
need('the last row', lambda: recipe.stopped() or any('"end"' in row for row in recipe.copy()))
assert not (CONTROL and recipe.stopped())
right = until(lambda: recipe.stopped() or recipe.copy() == recipe.source(), 5)
verdict(not right, f'the copy has {len(recipe.copy())} of {len(recipe.source())} rows, and the recipe {"has stopped" if recipe.stopped() else "runs on"}')
