package braid.bench.run;

import braid.bench.check.SentWrites;
import braid.bench.load.Schedule;
import braid.bench.measure.Timeline;
import braid.bench.system.Logs;
import braid.bench.workload.Workload;
import braid.bench.workload.Workload.TeamSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Draws up one generator's {@link Findings} once its teams have stopped, and judges their expired cursors. */
final class FindingsBuilder {
    private static final int RANGES_BETWEEN_GENERATORS = 4096;

    private final Stage stage;
    private final Workload workload;
    private final Writers writers;
    private final List<Team> teams;
    private final int ranges;

    FindingsBuilder(Stage stage, Writers writers, List<Team> teams) {
        this.stage = stage;
        this.workload = stage.workload();
        this.writers = writers;
        this.teams = teams;
        ranges = stage.clock().crew().share().count() > 1 ? RANGES_BETWEEN_GENERATORS : Integer.MAX_VALUE;
    }

    /** Returns the findings, given the waits of each set of teams. */
    Findings findings(List<Timeline> waitsBySet, Usage usage) {
        writers.flush();
        List<Findings.OfSet> sets = new ArrayList<>();
        for (TeamSet set : workload.teams()) {
            BitSet feed = logsOf(set);
            sets.add(new Findings.OfSet(
                    writers.ledger.tally(feed, ranges),
                    teams.stream()
                            .filter(team -> team.set.equals(set))
                            .map(team -> findings(team, feed))
                            .toList(),
                    waitsBySet.get(sets.size()).pack()));
        }
        return new Findings(
                stage.violations().list(),
                sets,
                writers.lateness.pack(),
                writers.acknowledgements.pack(),
                writers.sample.toArray(),
                stage.clock().crew().takeClockErrorMicros(),
                usage.ofGenerator(),
                usage.ofServers(),
                usage.nodeSpans.pack(),
                stage.traces().sightings());
    }

    private Findings.OfTeam findings(Team team, BitSet feed) {
        team.flush();
        Team.Expiry expiry = team.expiry();
        if (expiry != null) {
            checkExpiry(team, expiry, feed);
        }
        return new Findings.OfTeam(
                team.number,
                team.name,
                team.check.tally(ranges),
                team.check.repeats(),
                team.cursorBytesMax(),
                team.catchUps.list(),
                expiry == null ? List.of() : List.of(expiry.at() / 1e6));
    }

    /** A stopped team must have been right to stop, and right in all that it got until then. */
    private void checkExpiry(Team team, Team.Expiry expiry, BitSet feed) {
        SentWrites sentWrites = writers.sentWrites;
        long oldEnough = expiry.at() - Schedule.micros(workload.retention());
        if (sentWrites == null || !sentWrites.hasNextSentBy(team.check, feed, expiry.logs(), oldEnough)) {
            stage.violations()
                    .add("Team %s had a cursor refused as expired at %.1f s, but its next change was within retention."
                            .formatted(team.name, expiry.at() / 1e6));
            return;
        }
        team.check
                .tally(ranges)
                .differenceFrom(
                        sentWrites.tallyUpTo(team.check, feed, ranges),
                        stage.target().logs())
                .ifPresent(difference -> stage.violations().add("Team " + team.name + " " + difference + "."));
    }

    private BitSet logsOf(TeamSet set) {
        Logs logs = stage.target().logs();
        BitSet feed = new BitSet();
        for (int table : set.feed().tables()) {
            for (int partition = 0; partition < workload.tables().get(table).partitions(); partition++) {
                feed.set(logs.of(table, partition));
            }
        }
        return feed;
    }
}
