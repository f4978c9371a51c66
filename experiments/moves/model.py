#!/usr/bin/env python3
"""Visits every state of a move of slots between logs, for two designs, with all their rules and with each left out.

A message that was sent may arrive at any later time, any number of times or never, which covers cuts and retries. The controller
may crash at any step and forgets all but the catalog. A forced recovery cuts any tail off one log, or off the catalog.
"""
import sys
from collections import deque, namedtuple

# A move gives each slot its new log. In "logs that end" a giver gives all it has, and a taker is new.
DESIGNS = {
    "logs that end, a split": ({"a": "P", "b": "P"}, [{"a": "C", "b": "D"}]),
    "logs that end, a merge": ({"a": "P", "b": "Q"}, [{"a": "C", "b": "C"}]),
    "shared logs, there and back": ({"a": "P", "b": "P"}, [{"b": "Q"}, {"b": "P"}]),
    "shared logs, two givers": ({"a": "P", "b": "Q", "c": "R"}, [{"a": "R", "b": "R"}]),
}
RULES = {
    "repeats": "a log answers a repeat before it says MOVED",
    "above": "a taker begins above the givers' ends",
    "stop": "a giver lets no reader pass its end",
    "suspend": "a giver that is recovered during a move serves nobody",
    "same end": "a lost end is put back at the stamp that a taker knows",
    "recheck": "a recovery during the steps makes the controller start again",
    "report": "a giver tells a catalog that has lost the move",
    "tell": "a reader that has passed a lost end is told when that is put back",
    "tenure": "a batch names the map that divided it, and an older one is refused",
}
Entry = namedtuple("Entry", "stamp kind data")
State = namedtuple("State", "logs ends decided recovered control sent waiting acked reader losses")
OPEN = 99
FIRST, SECOND = ("a1", "b1"), "b2"


class Model:
    def __init__(self, design, without, losses):
        first, self.moves = DESIGNS[design]
        self.maps = [first]
        for move in self.moves:
            self.maps.append({**self.maps[-1], **move})
        self.names = sorted({log for each in self.maps for log in each.values()})
        self.rules = set(RULES) - {without}
        none = frozenset()
        empty = State(tuple(() for _ in self.names), (), False, none, None, none, none, none, (0, 0, none), losses)
        self.start = self.send(empty, FIRST)

    def log(self, s, name):
        return s.logs[self.names.index(name)]

    def put(self, s, name, entries):
        return s._replace(logs=tuple(entries if each == name else old for each, old in zip(self.names, s.logs)))

    def closed(self, s, name):
        return max((entry.stamp for entry in self.log(s, name)), default=0)

    def append(self, s, name, kind, data, above=0):
        return self.put(s, name, self.log(s, name) + (Entry(max(self.closed(s, name), above) + 1, kind, data),))

    def find(self, s, name, kind, move):
        return next((e.data for e in self.log(s, name) if e.kind == kind and e.data[0] == move), None)

    def givers(self, move):
        return sorted({self.maps[move][slot] for slot in self.moves[move]})

    def takers(self, move):
        return sorted(set(self.moves[move].values()))

    def sequence(self, s, name, slot):
        return max((n for e in self.log(s, name) if e.kind in ("write", "begin") for c, n in e.data[-1] if c[0] == slot), default=0)

    def send(self, s, changes):
        version = len(s.ends)
        owners = self.maps[version]
        batches = {(owners[c[0]], version, tuple(d for d in changes if owners[d[0]] == owners[c[0]])) for c in changes}
        return s._replace(sent=s.sent | batches, waiting=s.waiting | batches)

    def end_of(self, s, name, slot, version):
        """Where a log's time with a slot ends, by its own entries or the catalog."""
        for move in range(version, len(self.moves)):
            if slot in self.moves[move]:
                own = self.find(s, name, "end", move)
                return min(own[1] if own else OPEN, dict(s.ends[move])[name] if move < len(s.ends) else OPEN)
        return OPEN

    def serves(self, s, name):
        version = len(s.ends)
        if all(name not in each.values() for each in self.maps[: version + 1]):
            return False
        if any(name in self.takers(move) and not self.find(s, name, "begin", move) for move in range(version)):
            return False
        suspended = s.decided and name in s.recovered and name in self.givers(version) and not self.find(s, name, "end", version)
        return not (suspended and "suspend" in self.rules)

    def version_at(self, s, slot, stamp, known):
        for move in range(known):
            if slot in self.moves[move] and stamp <= dict(s.ends[move])[self.maps[move][slot]]:
                return move
        return known

    def writes(self, s):
        if "b1" in s.acked and all(SECOND not in batch[2] for batch in s.sent):
            yield self.send(s, (SECOND,))
        now = len(s.ends)
        for batch in s.sent:
            name, version, changes = batch
            if not self.serves(s, name):
                continue
            moved = any(self.maps[now][c[0]] != name or self.end_of(s, name, c[0], now) != OPEN for c in changes)
            moved |= "tenure" in self.rules and any(self.end_of(s, name, c[0], version) != OPEN for c in changes)
            answered = s._replace(waiting=s.waiting - {batch})
            if self.find(s, name, "write", batch) and ("repeats" in self.rules or not moved):
                if batch in s.waiting:
                    yield answered._replace(acked=s.acked | set(changes))
            elif not moved:
                yield self.append(s, name, "write", (batch, tuple((c, self.sequence(s, name, c[0]) + 1) for c in changes)))
            elif batch in s.waiting and now > version:
                yield self.send(answered, changes)

    def begin(self, s, name, move, ends):
        slots = [slot for slot, taker in self.moves[move].items() if taker == name]
        lasts = tuple((slot, self.sequence(s, self.maps[move][slot], slot)) for slot in slots)
        return self.append(s, name, "begin", (move, ends, lasts), max(dict(ends).values()) if "above" in self.rules else 0)

    def controls(self, s):
        move = len(s.ends)
        for done, ends in enumerate(s.ends):
            for name in self.takers(done):
                if not self.find(s, name, "begin", done):
                    yield self.begin(s, name, done, ends)
            for name, end in ends:
                if not self.find(s, name, "end", done):
                    yield self.append(s, name, "end", (done, end))
        if move == len(self.moves):
            return
        if not s.decided:
            if any(self.find(s, name, "end", move) for name in self.givers(move)):
                if "report" in self.rules:
                    yield s._replace(decided=True)
            elif not any(self.find(s, name, "begin", move) for name in self.takers(move)):
                yield s._replace(decided=True)
            return
        if s.control is not None:
            yield s._replace(control=None)
        ends = dict(s.control or ())
        for name in set(self.givers(move)) - set(ends):
            own = self.find(s, name, "end", move)
            begun = [b for taker in self.takers(move) if (b := self.find(s, taker, "begin", move)) and "same end" in self.rules]
            at = min((dict(b[1])[name] for b in begun), default=self.closed(s, name) + 1)
            kinds = [entry.kind for entry in self.log(s, name)]
            if own:
                yield s._replace(control=tuple(sorted({**ends, name: own[1]}.items())))
            elif not (begun and "term" in kinds and "write" in kinds[len(kinds) - kinds[::-1].index("term") :]):
                yield self.append(s, name, "end", (move, at))
        if len(ends) == len(self.givers(move)):
            lacking = [name for name in self.takers(move) if not self.find(s, name, "begin", move)]
            for name in lacking:
                yield self.begin(s, name, move, s.control)
            if not lacking:
                for name in self.takers(move):
                    if "above" in self.rules and self.closed(s, name) <= max(ends.values()):
                        s = self.append(s, name, "close", (None,), max(ends.values()))
                if s.reader and s.reader[1] > ends[self.maps[move]["b"]] and self.maps[move]["b"] in s.recovered and "tell" in self.rules:
                    s = s._replace(reader=None)
                yield s._replace(ends=s.ends + (s.control,), decided=False, control=None)

    def reads(self, s):
        """One reader follows slot b, by a map that may be old."""
        if s.reader is None:
            return
        known, through, got = s.reader
        yield s._replace(reader=(len(s.ends), through, got))
        version = self.version_at(s, "b", through + 1, known)
        name = self.maps[version]["b"]
        limit = min(self.closed(s, name), self.end_of(s, name, "b", version) if "stop" in self.rules or version < known else OPEN)
        if self.serves(s, name) and limit > through:
            new = {c for e in self.log(s, name) if e.kind == "write" and through < e.stamp <= limit for c, _ in e.data[1]}
            yield s._replace(reader=(known, limit, got | new))

    def recoveries(self, s):
        """A reader that is past what a recovery keeps is told, and leaves the model."""
        if not s.losses:
            return
        s = s._replace(losses=s.losses - 1, control=None if "recheck" in self.rules else s.control)
        for name in self.names:
            entries = self.log(s, name)
            for count in range(len(entries)):
                lost = {c for e in entries[count:] if e.kind == "write" for c, _ in e.data[1]}
                cut = self.put(s, name, entries[:count])
                told = s.reader is None or (s.reader[1] > self.closed(cut, name) and any(m["b"] == name for m in self.maps))
                cut = self.append(cut, name, "term", (None,), self.closed(cut, name) + 4)
                yield cut._replace(acked=s.acked - lost, recovered=s.recovered | {name}, reader=None if told else s.reader)
        for stage in range(2 * len(s.ends) + s.decided):
            reader = s.reader and (min(s.reader[0], stage // 2),) + s.reader[1:]
            for move in range(stage // 2, len(s.ends)):
                giver = self.maps[move]["b"]
                if reader and reader[1] > dict(s.ends[move])[giver] and not self.find(s, giver, "end", move):
                    reader = None  # Its cursor has the taker's epoch, which the giver refuses.
            yield s._replace(ends=s.ends[: stage // 2], decided=stage % 2 == 1, control=None, reader=reader)

    def fault(self, s):
        now = len(s.ends)
        visible = sorted(
            (e.stamp, c, n)
            for name in self.names
            for e in self.log(s, name)
            if e.kind == "write"
            for c, n in e.data[1]
            if self.maps[self.version_at(s, c[0], e.stamp, now)][c[0]] == name
        )
        changes = [c for _, c, _ in visible]
        numbers = [n for _, c, n in visible if c[0] == "b"]
        if len(changes) != len(set(changes)):
            return "SAVED TWICE"
        if numbers != sorted(set(numbers)):
            return "SEQUENCE REUSED"
        if s.reader and any(c[0] == "b" and stamp <= s.reader[1] and c not in s.reader[2] for stamp, c, _ in visible):
            return "SKIPPED"
        if any(after._replace(control=None) != s._replace(control=None) or after.control for after in self.controls(s)):
            return None
        if s.decided:
            return "stalls"
        if s.acked - set(changes):
            return "given up with its giver" if now < len(self.moves) and set(self.givers(now)) <= s.recovered else "LOST"
        return None

    def explore(self):
        seen, queue, faults = {self.start}, deque([self.start]), set()
        while queue:
            s = queue.popleft()
            if fault := self.fault(s):
                faults.add(fault)
                continue
            for steps in (self.writes, self.controls, self.reads, self.recoveries):
                for after in steps(s):
                    if after not in seen:
                        seen.add(after)
                        queue.append(after)
        return len(seen), faults


def main():
    losses = int(sys.argv[1])
    for design in DESIGNS:
        states, faults = Model(design, None, losses).explore()
        print(f"{design}: {states} states, {', '.join(sorted(faults)) or 'sound'}", flush=True)
        for rule in RULES if "--rules" in sys.argv else ():
            further = Model(design, rule, losses).explore()[1] - faults
            print(f"    without '{rule}': {', '.join(sorted(further)) or 'no worse'}", flush=True)


if __name__ == "__main__":
    main()
