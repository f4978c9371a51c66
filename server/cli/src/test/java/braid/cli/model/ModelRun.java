package braid.cli.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.cli.model.History.Effect;
import braid.local.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;

/** One seed's steps, while an application writes. The seed decides the steps, but not how they fall among the writes. */
final class ModelRun {
    private record Open(Transactions.Client client, boolean prepared) {}

    final Rig rig;
    final Application application;
    final Random random;
    final Faults faults;

    private final long seed;
    private final List<Open> open = new ArrayList<>();
    private int names;
    private int nextId = 100_000;

    ModelRun(Rig rig, long seed) {
        this.rig = rig;
        this.application = rig.application;
        this.seed = seed;
        this.random = new Random(new Random(seed).nextLong());
        this.faults = new Faults(this);
    }

    /** Draws only some kinds, so that those meet each other often. */
    static List<Step> draw(long seed, List<Step> kinds, int count) {
        Random random = new Random(~new Random(seed).nextLong());
        List<Step> some = kinds.stream().filter(kind -> random.nextInt(3) == 0).toList();
        List<Step> chosen = some.size() < 3 ? kinds : some;
        return random.ints(count, 0, chosen.size()).mapToObj(chosen::get).toList();
    }

    /** With a release, the nodes first go to that. */
    History play(List<Step> steps, Optional<Program> release) throws Exception {
        application.startWriters(seed);
        try {
            rig.onCause("", Effect.NEW_SLOT, 0);
            rig.add();
            rig.hearAll();
            if (release.isPresent()) {
                faults.upgradeTo(release.get());
            }
            for (int i = 0; i < steps.size(); i++) {
                System.out.printf("Seed %d, step %d at %d: %s%n", seed, i, History.now(), steps.get(i));
                steps.get(i).action.on(this);
                Thread.sleep(random.nextInt(400));
                if (random.nextInt(3) == 0) {
                    endOpenTransactions();
                }
            }
            endOpenTransactions();
        } finally {
            application.stopWriters();
            open.forEach(left -> left.client.close());
        }
        return rest();
    }

    /** The last writes show that each table is live, and stays so. */
    private History rest() throws Exception {
        rig.relay.delayMillis = 0;
        rig.settle();
        long restedAt = History.now();
        for (String table : Application.TABLES) {
            commitSurely("delete from " + table + " where id = '1';" + application.fill(table, 1, 1));
        }
        rig.awaitProgressRecord();
        assertThat(application.transactions.unexpectedFailures).isEmpty();
        return rig.history(restedAt);
    }

    <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    String newName(String stem) {
        return stem + ++names;
    }

    int newIds(int count) {
        nextId += count;
        return nextId - count;
    }

    /** Lets the writers and the source go on: mostly for a moment, and sometimes past a survey or a failover. */
    void linger() throws InterruptedException {
        Thread.sleep(random.nextInt(random.nextInt(3) == 0 ? 4500 : 700));
    }

    String someWrites() {
        return application.write(anyOf(Application.TABLES), random)
                + application.write(anyOf(Application.TABLES), random);
    }

    /** Tries a few times, since the writers get in the way. */
    boolean commit(String statements) {
        for (int attempt = 0; attempt < 4; attempt++) {
            if (application.transactions.run(statements)) {
                return true;
            }
        }
        return false;
    }

    void commitSurely(String statements) throws Exception {
        endOpenTransactions();
        Callable<Boolean> done = () -> {
            assertThat(application.transactions.unexpectedFailures).isEmpty();
            return application.transactions.run(statements);
        };
        rig.await(statements, done);
    }

    void leaveOpen(String statements, boolean prepared) {
        Transactions.Client client = application.transactions.new Client();
        if (client.begin(statements) && (!prepared || client.prepare())) {
            open.add(new Open(client, prepared));
        }
    }

    void endOpenTransactions() {
        for (Open left : open) {
            try (Transactions.Client client = left.client) {
                if (left.prepared) {
                    assertThat(client.commitPrepared()).isTrue();
                } else {
                    client.commit();
                }
            }
        }
        open.clear();
    }

    void migrateAny(Effect effect, String... parts) throws Exception {
        migrate(anyOf(Application.MIGRATED), effect, parts);
    }

    /** Commits each part by itself, sometimes all while the source is paused. Returns false if the first could not be made. */
    boolean migrate(String table, Effect effect, String... parts) throws Exception {
        boolean[] begun = {false};
        Faults.Work migration = () -> {
            long began = History.now();
            begun[0] = commit(parts[0].replaceAll("\\bT(?![A-Za-z])", table));
            for (int part = 1; begun[0] && part < parts.length; part++) {
                linger();
                commitSurely(parts[part].replaceAll("\\bT(?![A-Za-z])", table));
            }
            if (begun[0]) {
                rig.onCause(table, effect, began);
            }
        };
        if (random.nextInt(4) == 0) {
            faults.whilePaused(migration);
        } else {
            migration.run();
        }
        return begun[0];
    }
}
