package braid.bench.run;

import braid.bench.workload.Workload.TeamSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** A team's life by the clock: joining, and each drop, rewind and return. */
final class TeamScript {
    private record Step(double at, Runnable action) {}

    private final Stage stage;
    private final Team team;
    private final TeamSet set;
    private final List<Step> steps = new ArrayList<>();
    private final Queue<Team.Memory> memories = new ArrayDeque<>();

    TeamScript(Stage stage, Team team) {
        this.stage = stage;
        this.team = team;
        this.set = team.set;
        double end = stage.workload().measure();
        if (set.join() > -stage.workload().warmup()) {
            steps.add(new Step(set.join(), () -> team.beginCatchUp(set.join())));
            steps.add(new Step(set.join(), this::join));
        } else {
            steps.add(new Step(set.join() - BenchRun.LEAD_SECONDS, this::join));
        }
        for (int i = 1; set.reconnectEvery() > 0 && i * set.reconnectEvery() < end; i++) {
            if (i * set.reconnectEvery() > set.join()) {
                addReconnect(i * set.reconnectEvery());
            }
        }
        if (set.maxRate() > 0) {
            steps.add(new Step(end, () -> team.beginCatchUp(end)));
        }
        steps.sort(Comparator.comparingDouble(Step::at));
    }

    void run() throws InterruptedException {
        for (Step step : steps) {
            stage.clock().sleepUntilSecond(step.at);
            step.action.run();
        }
    }

    private void join() {
        if (!set.feed().isMain()) {
            stage.target().createFeed(set);
        }
        team.connect();
    }

    private void addReconnect(double at) {
        steps.add(new Step(at, team::drop));
        if (set.rewind() > 0) {
            steps.add(new Step(at - set.rewind(), () -> memories.add(team.remember())));
            steps.add(new Step(at, () -> team.rewind(memories.remove())));
        }
        double back = at + set.reconnectGap();
        steps.add(new Step(back, () -> team.beginCatchUp(back)));
        steps.add(new Step(back, team::connect));
    }
}
