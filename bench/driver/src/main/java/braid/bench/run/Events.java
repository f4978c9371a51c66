package braid.bench.run;

import braid.bench.system.Processes;
import braid.bench.workload.WorkloadEvent;
import braid.model.BraidException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts each event on time, on a thread of its own, and notes when it finished. */
final class Events {
    /** How an event went. {@code finished} is null if it never did. */
    record Outcome(
            WorkloadEvent event,
            List<Integer> nodes,
            @Nullable Double finished,
            int refusals,
            String lastRefusal) {}

    private final Stage stage;
    private final Usage usage;
    private final Consumer<String> narrator;
    private final List<WorkloadEvent> events;
    private final List<Progress> started = new ArrayList<>();
    /** The nodes that are down once all the steps begun so far are done. */
    private final SortedSet<Integer> down = new TreeSet<>();

    private final Map<Integer, CompletableFuture<Void>> lastStep = new TreeMap<>();
    private CompletableFuture<Void> lastUpgradeStep = CompletableFuture.completedFuture(null);

    Events(Stage stage, List<WorkloadEvent> events, Usage usage, Consumer<String> narrator) {
        this.stage = stage;
        this.usage = usage;
        this.narrator = narrator;
        this.events = events.stream()
                .sorted(Comparator.comparingDouble(WorkloadEvent::at))
                .toList();
    }

    void run() throws InterruptedException {
        for (WorkloadEvent event : events) {
            stage.clock().sleepUntilSecond(event.at());
            Progress progress = new Progress(event, nodesOf(event.action()));
            synchronized (this) {
                started.add(progress);
            }
            narrator.accept(progress.toString());
            Stage.Script action = prepare(progress);
            var unused = stage.spawn("The event " + progress, () -> {
                action.run();
                progress.finished = stage.clock().seconds();
            });
        }
    }

    synchronized boolean isDone() {
        return started.size() == events.size() && started.stream().allMatch(progress -> progress.finished != null);
    }

    synchronized List<Outcome> outcomes() {
        return started.stream()
                .map(it -> new Outcome(it.event, it.nodes, it.finished, it.refusals, it.lastRefusal))
                .toList();
    }

    private List<Integer> nodesOf(WorkloadEvent.Action action) {
        WorkloadEvent.Nodes nodes;
        if (action instanceof WorkloadEvent.Fault fault) {
            nodes = fault.nodes();
        } else if (action instanceof WorkloadEvent.RemoveNodes remove) {
            nodes = remove.nodes();
        } else {
            return List.of();
        }
        return switch (nodes.choice()) {
            case LISTED -> nodes.listed();
            case DOWN -> List.copyOf(down);
            case BUSIEST -> List.of(usage.busiest(processes(), node -> !down.contains(node)));
        };
    }

    /** Does what must follow the listed order, and returns the rest. */
    private Stage.Script prepare(Progress progress) {
        WorkloadEvent.Action action = progress.event.action();
        List<Integer> nodes = progress.nodes;
        if (action instanceof WorkloadEvent.OnNodes each) {
            List<CompletableFuture<Void>> steps = new ArrayList<>();
            nodes.forEach(node -> steps.add(enqueue(each.step(), node)));
            return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))::get;
        } else if (action instanceof WorkloadEvent.UpgradeStep step) {
            CompletableFuture<Void> before = lastUpgradeStep;
            lastUpgradeStep = stage.spawn("The step " + progress, () -> {
                before.get();
                take(step);
            });
            return lastUpgradeStep::get;
        } else if (action instanceof WorkloadEvent.Pause pause) {
            return () -> pause(nodes, pause.seconds());
        } else if (action instanceof WorkloadEvent.Stutter stutter) {
            return () -> {
                double start = stage.clock().seconds();
                for (int i = 0; i * stutter.everySeconds() < stutter.seconds(); i++) {
                    stage.clock().sleepUntilSecond(start + i * stutter.everySeconds());
                    pause(nodes, stutter.pauseSeconds());
                }
            };
        } else if (action instanceof WorkloadEvent.Switched fault) {
            return () -> {
                retrying(progress, () -> stage.target().inflict(nodes, fault));
                stage.clock().sleepUntilSecond(stage.clock().seconds() + fault.seconds());
            };
        } else if (action instanceof WorkloadEvent.Move move) {
            return () -> retrying(progress, () -> stage.target().move(move));
        } else if (action instanceof WorkloadEvent.SetStreams resize) {
            return () -> retrying(progress, () -> stage.target().setStreams(resize.streams()));
        } else if (action instanceof WorkloadEvent.AddNodes add) {
            return () -> stage.target().addNodes(add.count());
        }
        return () -> retrying(progress, () -> stage.target().removeNodes(nodes));
    }

    private CompletableFuture<Void> enqueue(WorkloadEvent.Step step, int node) {
        boolean isDown = down.contains(node);
        if (isDown == (step == WorkloadEvent.Step.KILL)) {
            throw new IllegalStateException(
                    step + " cannot be done to node " + node + (isDown ? ": it is down." : ": it is up."));
        }
        if (step == WorkloadEvent.Step.KILL) {
            down.add(node);
        } else if (step == WorkloadEvent.Step.RESTART) {
            down.remove(node);
        }
        CompletableFuture<Void> before = lastStep.getOrDefault(node, CompletableFuture.completedFuture(null));
        CompletableFuture<Void> done = stage.spawn(step + " of node " + node, () -> {
            before.get();
            processes().pid(node).ifPresent(pid -> usage.onKilling(node, pid));
            processes().apply(step, node);
        });
        lastStep.put(node, done);
        return done;
    }

    private void take(WorkloadEvent.UpgradeStep step) {
        if (!(step instanceof WorkloadEvent.Roll roll)) {
            processes().finishUpgrade();
            return;
        }
        IntStream.range(0, processes().count())
                .forEach(node -> processes().pid(node).ifPresent(pid -> {
                    usage.onKilling(node, pid);
                    narrator.accept("restarting node " + node);
                    processes()
                            .replace(node, roll.toNext(), roll.nodes().listed().contains(node));
                }));
    }

    private void retrying(Progress progress, Runnable request) throws InterruptedException {
        while (true) {
            double asked = stage.clock().seconds();
            try {
                request.run();
                return;
            } catch (BraidException refusal) {
                synchronized (this) {
                    progress.refusals++;
                    progress.lastRefusal = refusal.getMessage();
                }
            }
            stage.clock().sleepUntilSecond(asked + 1);
        }
    }

    private void pause(List<Integer> nodes, double seconds) throws InterruptedException {
        setPaused(nodes, true);
        stage.clock().sleepUntilSecond(stage.clock().seconds() + seconds);
        setPaused(nodes, false);
    }

    private void setPaused(List<Integer> nodes, boolean paused) {
        processes().setPaused(nodes, paused);
    }

    private Processes processes() {
        return stage.target().processes().orElseThrow();
    }

    private static final class Progress {
        final WorkloadEvent event;
        final List<Integer> nodes;
        volatile @Nullable Double finished;
        int refusals;
        String lastRefusal = "";

        Progress(WorkloadEvent event, List<Integer> nodes) {
            this.event = event;
            this.nodes = nodes;
        }

        @Override
        public String toString() {
            return event.name() + (nodes.isEmpty() ? "" : " " + nodes);
        }
    }
}
