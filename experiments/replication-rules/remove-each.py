#!/usr/bin/env python3
"""Removes each rule of replication in a scratch copy of the repository, and prints the tests that then fail."""
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

ROOT = pathlib.Path(__file__).resolve().parents[2]

# The rule, the class that holds it, its code, and what to put there instead. White space does not matter.
RULES = [
    ("ignore other incarnations", "Raft", "parcel.to() != Parcel.ANYONE && parcel.to() != self.incarnation", "false"),
    ("ask every voter", "TermInquiry", "if (members.all().stream().allMatch(this::isHeard))",
     "if (members.hasMajority(this::isHeard))"),
    ("take the highest term", "TermInquiry", "highestTerm = Math.max(highestTerm, term);", ""),
    ("vote only above it", "Election", "this.votedTerm = self.term();", ""),
    ("trust by the whole log", "Progress", "trustIndex = self.log.lastIndex();",
     "trustIndex = Math.max(1, self.commit());"),
    ("count only trusted acks", "Leadership", "follower != null && follower.isTrusted()", "follower != null"),
    ("count only trusted votes", "Ballot", "cast != null && cast.vote.trusted()", "cast != null"),
    ("voting earns no trust", "Election", "castVote(canvass.last());", "castVote(canvass.last()); self.becomeTrusted();"),
    ("two empty voters wait", "Ballot", "blankVoters().size() < Math.min(2, votes.size())", "true"),
    ("no candidate creates a replica", "Absences", "} else if (body instanceof Parcel.Append) {",
     "} else if (body instanceof Parcel.Canvass) { create(shard, HardState.blank(0, false,"
     " braid.raft.Members.of(java.util.List.of(from, node.self())))); } else if (body instanceof Parcel.Append) {"),
    ("keep a tombstone", "Absences", "Tombstone last = tombstones.remove(shard);",
     "tombstones.remove(shard); Tombstone last = null;"),
    ("a term more if some are silent", "TermInquiry", "OptionalLong.of(highestTerm + 1)", "OptionalLong.of(highestTerm)"),
    ("both of two voters know the third", "Leadership", "before.voters().size() == 2", "false"),
    ("the third of three is a witness", "Election", "self.witnesses()", "List.of()"),
    ("no vote for outdated members", "Election", "self.isTrusted() || leastLog.test(last)", "true"),
]


def failures_without(rule):
    name, owner, code, replacement = rule
    with tempfile.TemporaryDirectory() as scratch:
        copy = pathlib.Path(scratch, "braid")
        shutil.copytree(ROOT, copy, ignore=shutil.ignore_patterns(".git", "target"))
        file = next(copy.glob(f"replication/src/main/**/{owner}.java"))
        changed, count = re.subn(r"\s*".join(map(re.escape, code.split())), replacement, file.read_text())
        if count != 1:
            sys.exit(f"{name}: found the code {count} times in {owner}")
        file.write_text(changed)
        output = subprocess.run(
            ["nice", "mvn", "-q", "-B", "-Dquick", "test", "-pl", "replication", "-am", "-Dsurefire.failIfNoSpecifiedTests=false",
             "-Dtest=ReturningReplicaTest,ReplicationFuzzTest", *sys.argv[1:], "-DargLine=-XX:ActiveProcessorCount=2"],
            cwd=copy, capture_output=True, text=True).stdout
    if "COMPILATION ERROR" in output:
        sys.exit(f"{name}: does not compile\n{output}")
    stories = sorted(set(re.findall(r"ReturningReplicaTest\.(\w+)\S* -- Time", output)))
    fuzz = re.search(r"(\d+) runs failed", output)
    return name, stories, fuzz.group(1) if fuzz else "0"


with ThreadPoolExecutor(2) as pool:
    results = list(pool.map(failures_without, RULES))
for name, stories, fuzz in results:
    print(f"{name}: {fuzz} fuzz runs; {', '.join(stories) or 'NO TEST FAILS'}")
sys.exit(not all(stories for _, stories, _ in results))
