# On a small full disk, the journal took all that retention freed

Found by a tester. On one full disk of 130 MB, history fell to nothing while the journal grew to 114 MB, and the node stayed out until 10 MB were freed by hand. A disk of
260 MB recovered by itself. **Open,** and not traced. The README lists it with the other full journals, whose test does not show this form.
