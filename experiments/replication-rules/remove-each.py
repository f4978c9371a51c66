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
    ("ignore other incarnations", "Raft", "message.to() != RaftMessage.ANYONE && message.to() != self.incarnation", "false"),
    ("ask every voter", "TermInquiry", "members.all().stream().allMatch(this::isHeard)",
     "members.hasMajority(this::isHeard)"),
    ("take the highest term", "TermInquiry", "highestTerm = Math.max(highestTerm, term);", ""),
    ("vote only above it", "Election", "this.votedTerm = self.term();", ""),
    ("trust by the whole log", "Progress", "trustIndex = self.log.lastIndex();",
     "trustIndex = Math.max(1, self.commit());"),
    ("count only trusted acks", "Leadership", "follower.isTrusted() ? follower.saved()", "true ? follower.saved()"),
    ("count only trusted votes", "Ballot", "cast != null && cast.vote.trusted()", "cast != null"),
    ("an unsaved vote makes no majority", "Ballot", "cast.vote.trusted() && !cast.vote.unsaved()", "cast.vote.trusted()"),
    ("voting earns no trust", "Election", "castVote(canvass.last());", "castVote(canvass.last()); self.becomeTrusted();"),
    ("two empty voters wait", "Ballot", "lostVoters().size() < Math.min(2, votes.size())", "true"),
    ("so do an empty and a doubtful one", "Ballot", "oneIsBlank && each.getValue().vote.doubtful()", "false"),
    ("no candidate creates a replica", "MissingReplicas", "} else if (body instanceof RaftMessage.Append) {",
     "} else if (body instanceof RaftMessage.Canvass) { create(shard, HardState.blank(0, false,"
     " braid.raft.Members.of(java.util.List.of(from, node.self())))); } else if (body instanceof RaftMessage.Append) {"),
    ("keep a tombstone", "MissingReplicas", "Tombstone last = tombstones.remove(shard);",
     "tombstones.remove(shard); Tombstone last = null;"),
    ("a term more if some are silent", "TermInquiry", "OptionalLong.of(highestTerm + 1)", "OptionalLong.of(highestTerm)"),
    ("both of two save and vote until a third is in", "Members", "former.isEmpty() || isMajority(former, List.of(), test)", "true"),
    ("the third of three votes until it is out", "Ballot", "members.presentOrFormer()", "members.present()"),
    ("the third of three tells its term until it is out", "TermInquiry", "voters = members.presentOrFormer()",
     "voters = members.present()"),
    ("finish a step only once it is committed", "Leadership", "transfer == null && isSettled() &&",
     "transfer == null && (isSettled() || !self.members().former().isEmpty()) &&"),
    ("the newest log decides", "TermInquiry", "answer.last().isAfter(membersKnownAt)", "false"),
    ("a term more during a change", "TermInquiry", "settled && members.all()", "members.all()"),
    ("a learner takes a term more if two are silent", "TermInquiry", "&& waitingFor().size() <= 1", ""),
    ("a joiner believes no log that calls it a voter", "TermInquiry", "return members.isVoter(self.node) ||", "return"),
    ("until the catalog names it as one", "TermInquiry", "joining = null;", ""),
    ("no vote in an older ballot", "Election", "!inquiry.mayPrecede(candidate, self.term())", "true"),
    ("mark a voter absent", "Leadership", "MemberSteps.withAbsent(self.members(), voter)", "self.members()"),
    ("only after five seconds", "AbsenceDetector", "5_000_000", "1_000_000"),
    ("only if the leader misses it too", "Raft", "rollCall.misses(missing.voter())", "self.members().isPresent(missing.voter())"),
    ("only if the follower misses it too", "Raft", "rollCall.tick(following.leader());",
     "rollCall.tick(following.leader()); members().voters().stream().filter(v -> leadership != null && rollCall.misses(v))"
     ".forEach(v -> leadership.onMissing(v));"),
    ("do not wait for an absent voter", "TermInquiry", "hopeless ||", ""),
    ("take it back only once it is trusted", "MemberSteps", "next.equals(now) && usable.test(node)",
     "next.equals(now)"),
    ("never down to one by an absence", "MemberSteps", "present == 2 && !now.absent().isEmpty()", "false"),
    ("not safe to stop until it is back", "Leadership", "each.saved(), isReliedOn(each)", "each.saved(), each.isTrusted()"),
    ("keep a log that a recovery kept", "Raft", "log.last().leadsTo(began.after())", "false"),
    ("keep no other log", "Raft", "log.last().leadsTo(began.after())", "true"),
    ("a kept replica is blank", "ReplicaState", "state.with(term, true, false)", "state.with(term, false, false)"),
    ("a kept replica is untrusted", "ReplicaState", "trusted = false; promise(", "promise("),
    ("vouch only to the trusted", "Leadership", "&& follower.isTrusted() && isSettled()", "&& isSettled()"),
    ("vouch only once settled", "Leadership", "follower.isTrusted() && isSettled()", "follower.isTrusted()"),
    ("vouch only for a majority", "Leadership", "voter == self.node || voter == follower.node", "true"),
    ("vouch only for the saved", "Leadership", "? self.log.savedIndex() : 0", "? self.log.lastIndex() : 0"),
    ("commit alone only the saved", "Following", "Math.min(vouched, saved())", "Math.min(vouched, matched())"),
    ("a read asks the vouched follower", "Leadership", "follower.vouched() > self.commit() ?", "false ?"),
    ("but not for what it was vouched later", "Leadership", "next.vouched > self.commit() ?", "true ?"),
    ("a read waits for no later read's entries", "HostedReplica", "next.index > applied",
     "Math.max(next.index, raft.confirmedCommit()) > applied"),
    ("sync the mark with each commit", "EndMark", "open.sync();", ""),
    ("mark what a start has found", "JournalRecovery", "mark.movedTo(last).save(disk)", "true"),
    ("an exact mark leaves no doubt", "JournalRecovery", "&& !mark.exact()", ""),
    ("no mark is exact while 0.7.0 may run", "Replicas", "transport.version() >= EXACT_MARK_VERSION", "true"),
    ("no vote for outdated members", "Election", "self.isTrusted() || leastLog.test(last)", "true"),
]


STORIES = ["AbsentVoterTest", "DamageBesideAnEmptyDiskTest", "FollowerCommitTest", "JournalTest", "OtherSurvivorTest",
           "RejoiningReplicaTest", "ReturningReplicaTest", "StuckVoterTest"]
MAVEN_OPTIONS = [each for each in sys.argv[1:] if each.startswith("-")]
WORDS = [each for each in sys.argv[1:] if each not in MAVEN_OPTIONS]


def without(rule, root):
    """Returns the file that has a rule, and its text without it."""
    name, owner, code, replacement = rule
    for file in root.glob(f"raft/src/main/**/{owner}.java"):
        changed, count = re.subn(r"\s*".join(map(re.escape, code.split())), replacement, file.read_text())
        if count != 1:
            sys.exit(f"{name}: found the code {count} times in {owner}")
        return file, changed
    sys.exit(f"{name}: there is no class {owner}")


def failures_without(rule):
    name = rule[0]
    with tempfile.TemporaryDirectory() as scratch:
        copy = pathlib.Path(scratch, "braid")
        shutil.copytree(ROOT, copy, ignore=shutil.ignore_patterns(".git", ".braid", "target"))
        file, changed = without(rule, copy)
        file.write_text(changed)
        output = subprocess.run(
            ["nice", "mvn", "-q", "-B", "-Dquick", "test", "-pl", "raft", "-am", "-Dsurefire.failIfNoSpecifiedTests=false",
             "-Dtest=ReplicationFuzzTest," + ",".join(STORIES), *MAVEN_OPTIONS, "-DargLine=-XX:ActiveProcessorCount=2"],
            cwd=copy, capture_output=True, text=True).stdout
    if "COMPILATION ERROR" in output:
        sys.exit(f"{name}: does not compile\n{output}")
    stories = sorted(set(re.findall(rf"(?:{'|'.join(STORIES)})\.(\w+)\S* -- Time", output)))
    fuzz = re.search(r"(\d+) runs failed", output)
    return name, stories, fuzz.group(1) if fuzz else "0"


for each in RULES:
    without(each, ROOT)
chosen = [rule for rule in RULES if not WORDS or any(word in rule[0] for word in WORDS)]
with ThreadPoolExecutor(2) as pool:
    results = list(pool.map(failures_without, chosen))
for name, stories, fuzz in results:
    print(f"{name}: {fuzz} fuzz runs; {', '.join(stories) or 'NO TEST FAILS'}")
sys.exit(not all(stories for _, stories, _ in results))
