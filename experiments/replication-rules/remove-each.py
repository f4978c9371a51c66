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
    ("count only trusted acks", "Leadership", "follower != null && follower.isTrusted()", "follower != null"),
    ("count only trusted votes", "Ballot", "cast != null && cast.vote.trusted()", "cast != null"),
    ("an unsaved vote makes no majority", "Ballot", "cast.vote.trusted() && !cast.vote.unsaved()", "cast.vote.trusted()"),
    ("voting earns no trust", "Election", "castVote(canvass.last());", "castVote(canvass.last()); self.becomeTrusted();"),
    ("two empty voters wait", "Ballot", "lostVoters().size() < Math.min(2, votes.size())", "true"),
    ("so do an empty and a doubtful one", "Ballot", "oneIsBlank && each.getValue().vote.doubtful()", "false"),
    ("no candidate creates a replica", "Absences", "} else if (body instanceof RaftMessage.Append) {",
     "} else if (body instanceof RaftMessage.Canvass) { create(shard, HardState.blank(0, false,"
     " braid.raft.Members.of(java.util.List.of(from, node.self())))); } else if (body instanceof RaftMessage.Append) {"),
    ("keep a tombstone", "Absences", "Tombstone last = tombstones.remove(shard);",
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
    ("only after five seconds", "RollCall", "5_000_000", "1_000_000"),
    ("only if the leader misses it too", "Raft", "rollCall.misses(missing.voter())", "self.members().isPresent(missing.voter())"),
    ("only if the follower misses it too", "Raft", "rollCall.tick(following.leader());",
     "rollCall.tick(following.leader()); members().voters().stream().filter(v -> leadership != null && rollCall.misses(v))"
     ".forEach(v -> leadership.onMissing(v));"),
    ("do not wait for an absent voter", "TermInquiry", "hopeless ||", ""),
    ("take it back only once it has caught up", "MemberSteps", "next.equals(now) && caughtUp.test(node)",
     "next.equals(now)"),
    ("never down to one by an absence", "MemberSteps", "present == 2 && !now.absent().isEmpty()", "false"),
    ("not safe to stop until it is back", "Leadership", "each.saved(), isReliedOn(each)", "each.saved(), each.isTrusted()"),
    ("keep a log that a recovery kept", "Raft", "log.last().leadsTo(began.after())", "false"),
    ("keep no other log", "Raft", "log.last().leadsTo(began.after())", "true"),
    ("a kept replica is blank", "Self", "state.with(term, true, false)", "state.with(term, false, false)"),
    ("a kept replica is untrusted", "Self", "trusted = false;", ""),
    ("vouch only to the trusted", "Leadership", "&& follower.isTrusted() && isSettled()", "&& isSettled()"),
    ("vouch only once settled", "Leadership", "follower.isTrusted() && isSettled()", "follower.isTrusted()"),
    ("vouch only for a majority", "Leadership", "voter == self.node || voter == follower.node", "true"),
    ("vouch only for the saved", "Leadership", "? self.log.savedIndex() : 0", "? self.log.lastIndex() : 0"),
    ("commit alone only the saved", "Following", "Math.min(vouched, saved())", "Math.min(vouched, matched())"),
    ("a read asks the vouched follower", "Leadership", "follower.vouched() > self.commit() ?", "false ?"),
    ("no vote for outdated members", "Election", "self.isTrusted() || leastLog.test(last)", "true"),
]


def failures_without(rule):
    name, owner, code, replacement = rule
    with tempfile.TemporaryDirectory() as scratch:
        copy = pathlib.Path(scratch, "braid")
        shutil.copytree(ROOT, copy, ignore=shutil.ignore_patterns(".git", "target"))
        file = next(copy.glob(f"raft/src/main/**/{owner}.java"))
        changed, count = re.subn(r"\s*".join(map(re.escape, code.split())), replacement, file.read_text())
        if count != 1:
            sys.exit(f"{name}: found the code {count} times in {owner}")
        file.write_text(changed)
        output = subprocess.run(
            ["nice", "mvn", "-q", "-B", "-Dquick", "test", "-pl", "raft", "-am", "-Dsurefire.failIfNoSpecifiedTests=false",
             "-Dtest=AbsentVoterTest,FollowerCommitTest,StuckVoterTest,OtherSurvivorTest,RejoiningReplicaTest,ReturningReplicaTest,ReplicationFuzzTest", *sys.argv[1:], "-DargLine=-XX:ActiveProcessorCount=2"],
            cwd=copy, capture_output=True, text=True).stdout
    if "COMPILATION ERROR" in output:
        sys.exit(f"{name}: does not compile\n{output}")
    stories = sorted(set(re.findall(r"(?:AbsentVoter|FollowerCommit|StuckVoter|OtherSurvivor|RejoiningReplica|ReturningReplica)Test\.(\w+)\S* -- Time", output)))
    fuzz = re.search(r"(\d+) runs failed", output)
    return name, stories, fuzz.group(1) if fuzz else "0"


with ThreadPoolExecutor(2) as pool:
    results = list(pool.map(failures_without, RULES))
for name, stories, fuzz in results:
    print(f"{name}: {fuzz} fuzz runs; {', '.join(stories) or 'NO TEST FAILS'}")
sys.exit(not all(stories for _, stories, _ in results))
