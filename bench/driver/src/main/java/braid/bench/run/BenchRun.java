package braid.bench.run;

import braid.bench.check.Violations;
import braid.bench.crew.Crew;
import braid.bench.crew.Share;
import braid.bench.load.Schedule;
import braid.bench.measure.Delays;
import braid.bench.measure.Timeline;
import braid.bench.system.Processes;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.bench.workload.Workload.TeamSet;
import braid.bench.workload.WorkloadEvent;
import braid.model.BraidException;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One generator's part in one run, from the first connection to the report. */
public final class BenchRun {
    /** Teams connect this long before the first write. */
    static final double LEAD_SECONDS = 1;
    /** Once every team has everything, they read on for this long, to catch anything more. */
    private static final long LINGER_MILLIS = 300;

    private static final long ENDGAME_POLL_MILLIS = 50;

    private final Stage stage;
    private final Workload workload;
    private final Crew crew;
    private final Observer observer;
    private final Writers writers;
    private final Usage usage;
    private final Supplier<List<String>> servers;
    private final Events events;
    private final List<Timeline> waitsBySet = new ArrayList<>();
    /** The set of each of the workload's teams, whether it is in this generator or not. */
    private final List<TeamSet> setOfTeam = new ArrayList<>();

    private final List<Team> teams = new ArrayList<>();
    private final List<CompletableFuture<Void>> scripts = new ArrayList<>();

    private BenchRun(Stage stage, List<Writers.Writer> clients, Supplier<List<String>> servers, Observer observer) {
        this.stage = stage;
        this.servers = servers;
        this.observer = observer;
        workload = stage.workload();
        crew = stage.clock().crew();
        Share share = crew.share();
        writers = new Writers(
                stage,
                clients,
                (int) (workload.peakRate() / share.count() / stage.target().writesPerThread()) + 1);
        usage = new Usage(stage, servers);
        events = new Events(stage, share.isLeader() ? workload.events() : List.of(), usage, observer::onEvent);
        workload.teams().forEach(this::addTeams);
    }

    /** Refuses a workload that cannot be run, or cannot be fully checked, in this way. */
    public static void validate(Workload workload, Share share, boolean ownsServers) {
        for (WorkloadEvent event : workload.events()) {
            boolean remote =
                    event.action() instanceof WorkloadEvent.Move || event.action() instanceof WorkloadEvent.SetStreams;
            if (!remote && !ownsServers) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT,
                        "The event " + event.name() + " needs the nodes' processes, which a run with --server does not "
                                + "own. Leave out --server, or take the event out and cause the fault yourself.");
            }
        }
        if (share.count() > 1 && workload.outlastsRetention()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Several generators cannot judge an expired cursor. Use one, or a retention_s longer than the run.");
        }
    }

    /** Runs the workload and returns the report. */
    public static Report conduct(Workload workload, Target target, Crew crew, Observer observer)
            throws InterruptedException {
        Schedule schedule = new Schedule(workload, target.logs()::table);
        List<Writers.Writer> clients = IntStream.range(0, workload.writers())
                .filter(crew.share()::hasWriter)
                .mapToObj(writer -> new Writers.Writer(target.sender(writer), schedule.of(writer)))
                .toList();
        Supplier<List<String>> servers = serversToSample(target, crew);
        long lead = Schedule.micros(workload.warmup() + LEAD_SECONDS);
        long zero = crew.pool(true, Boolean.class, ready -> crew.nowMicros() + lead, Long.class);
        crew.takeClockErrorMicros(); // The first trips over a cold path may have taken seconds, and timed nothing.
        Stage stage = new Stage(
                workload, target, new RunClock(crew, zero), new Violations(), Executors.newCachedThreadPool());
        try {
            return new BenchRun(stage, clients, servers, observer).conduct();
        } finally {
            stage.threads().shutdownNow();
            stage.threads().awaitTermination(10, TimeUnit.SECONDS);
        }
    }

    /** Local servers may be added during the run. Distant ones are listed once, and divided among the generators. */
    private static Supplier<List<String>> serversToSample(Target target, Crew crew) {
        if (target.processes().isPresent()) {
            return target::servers;
        }
        String[] all = crew.pool(true, Boolean.class, ready -> target.servers().toArray(String[]::new), String[].class);
        List<String> own = crew.share().of(List.of(all));
        return () -> own;
    }

    private void addTeams(TeamSet set) {
        Timeline waits = new Timeline();
        waitsBySet.add(waits);
        for (int i = 0; i < set.count(); i++) {
            int number = setOfTeam.size();
            setOfTeam.add(set);
            List<Integer> workers = IntStream.range(0, set.workers())
                    .filter(worker -> crew.share().hasWorker(workload, number, worker))
                    .boxed()
                    .toList();
            // While nothing moves, workers share no log, and can be followed as if they were in different generators.
            boolean apart = stage.target().hasThreadForEachWorker() && !workload.reshuffles();
            for (List<Integer> part : apart ? workers.stream().map(List::of).toList() : List.of(workers)) {
                if (!part.isEmpty()) {
                    teams.add(new Team(stage, set, number, set.name() + "-" + i, part, waits));
                }
            }
        }
    }

    private Report conduct() throws InterruptedException {
        stage.target().onFailure(cause -> stage.fail("A thread of the clients", cause));
        scripts.add(usage.start());
        scripts.add(stage.traces().start(stage, servers));
        teams.forEach(team -> scripts.add(stage.spawn("Team " + team.name, new TeamScript(stage, team)::run)));
        scripts.add(stage.spawn("The events", events::run));
        writers.start();
        Status last = watch();
        double endedAt = stage.clock().seconds();
        Thread.sleep(LINGER_MILLIS);
        teams.parallelStream().forEach(Team::drop);
        return new Report(crew.pool(
                new FindingsBuilder(stage, writers, teams).findings(waitsBySet, usage),
                Findings.class,
                parts -> new ReportWriter(stage, parts).write(last, endedAt, events.outcomes(), usage),
                ObjectNode.class));
    }

    /** Follows the run until it is over, and returns the last status of the whole crew. */
    private Status watch() throws InterruptedException {
        Status before = poolStatus();
        Histogram waits = Delays.newHistogram();
        int second = (int) Math.floor(-workload.warmup()) + 1;
        while (true) {
            boolean isEndgame = second > workload.measure();
            if (isEndgame) {
                Thread.sleep(ENDGAME_POLL_MILLIS);
            } else {
                stage.clock().sleepUntilSecond(second);
            }
            Status all = poolStatus();
            waits.add(all.newWaits().unpack());
            if (stage.clock().seconds() >= second) {
                second = (int) Math.floor(stage.clock().seconds());
                observer.onSecond(describe(second++, before, all, waits));
                before = all;
                waits.reset();
            }
            if (all.failed() || (all.settled() && hasEveryTeamEverything(all))) {
                return all;
            }
        }
    }

    private Status poolStatus() {
        return crew.pool(status(), Status.class, this::judge, Status.class);
    }

    private Status judge(List<Status> parts) {
        Status all = Status.sum(parts);
        boolean isDone = all.settled() && hasEveryTeamEverything(all);
        if (!isDone && stage.clock().seconds() > workload.measure() + Workload.GRACE_SECONDS) {
            stage.violations()
                    .add("The run was not over %.0f s after the last write was due: %s."
                            .formatted(
                                    Workload.GRACE_SECONDS,
                                    all.settled() ? "a team lacks changes" : "a write or an event is unfinished"));
            return new Status(all.settled(), true, all.saved(), all.covered(), all.newWaits());
        }
        return all;
    }

    private boolean hasEveryTeamEverything(Status all) {
        return IntStream.range(0, setOfTeam.size())
                .allMatch(team -> all.covered()[team]
                        >= all.savedOf(setOfTeam.get(team).feed().tables()));
    }

    private Status status() {
        stage.target().processes().flatMap(Processes::findCrash).ifPresent(stage.violations()::add);
        boolean settled =
                writers.isDone() && events.isDone() && scripts.stream().allMatch(CompletableFuture::isDone);
        long[] saved = new long[workload.tables().size()];
        Arrays.setAll(saved, writers.ledger::saved);
        long[] covered = new long[setOfTeam.size()];
        teams.forEach(team -> covered[team.number] += team.flush() + (team.expiry() == null ? 0 : Status.STOPPED));
        Delays newWaits = (waitsBySet.isEmpty() ? new Timeline() : waitsBySet.get(0)).takeRecent();
        return new Status(settled, !stage.violations().isEmpty(), saved, covered, newWaits);
    }

    private Observer.Second describe(int second, Status before, Status now, Histogram waits) {
        long deliveries = IntStream.range(0, setOfTeam.size())
                .mapToLong(team -> Math.max(0, now.covered()[team] - before.covered()[team]) % Status.STOPPED)
                .sum();
        return new Observer.Second(
                second,
                Arrays.stream(now.saved()).sum() - Arrays.stream(before.saved()).sum(),
                deliveries,
                writers.takeTouched(),
                stage.target().logs().count(),
                waits.getValueAtPercentile(50) / 1e3,
                waits.getValueAtPercentile(99) / 1e3,
                waits.getMaxValue() / 1e3);
    }
}
