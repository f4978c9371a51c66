# A salvage took older changes for newer ones

**Found by** a tester of the operator's tools, in two forms.

**How it showed.** Nobody wrote a key after the recovery, yet after the manual's steps it ended on an old value.

- The survivor had a write that it had never committed. `--outdated skip` kept that, and left out all that the others had acknowledged since.
- The folders of two eras began with the same lost change. `skip` dropped the rest of the longer salvage, and `save` put the shorter one behind it.

**Cause.** Every change after the histories parted counted as newer, and `save` compared nothing.

**Fix.** `skip` refuses a key whose last change is stamped before its last salvaged one. Stamps of two histories follow different clocks, so the operator decides: `--outdated time` goes by them, and `--resume` overrules them.
`save` now compares a file too, and refuses a key that has had all its salvaged values and then another. With the earlier put's `--resume`, both leave out [what that saved](repeated-put-skipped-salvaged-changes.md).

**Cost.** `save` of a file needs the right to read. A pipe is still saved unseen.

**Tests.** `InterruptedSalvageTest.aChangeFromBeforeTheSalvagedOnesIsNotTakenForANewerOne` and `aShorterSalvageThatIsSavedAfterALongerOneSetsNoKeyBack` fail without the refusals.
On real nodes all three cases were refused, and ended on the last acknowledged value once the advice was followed (1 run each).

**Left.** If the survivor's clock was ahead by more than the lost writes took, its uncommitted write still looks newer. It is then refused only if a retry of it was salvaged.

That case was not reproduced, and is not listed. With made-up lines it has the very input of a newer write, so a test needs a real recovery under a fast clock.

[Ids in a header](../salvaged-ids.md) have since replaced this fix, and closed what it left.
