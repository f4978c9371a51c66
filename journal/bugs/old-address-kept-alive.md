# Nodes kept a moved node's old address alive between them

**Found by** the simulation, once it could start a node again at another address. A replica of the catalog stayed out of touch for good,
dialling the old address although its copy of the catalog had the new one.

**Cause.** A node remembers for 10 s who has greeted it, and passes those cards on, also to itself as a founder. Believing a card that was
passed on restarted the same timer, so the card never expired, and an address that was heard overrules the catalog's.

**Fix.** A greeter's card expires 10 s after that node's own last greeting, and at once when its process is replaced (`Greeter`).

**Cost.** None.

**Test.** `Relocation` in the seeded runs. One run in 400 showed it.
