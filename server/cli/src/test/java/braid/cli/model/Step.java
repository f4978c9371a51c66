package braid.cli.model;

import static braid.cli.model.Application.IDS;
import static braid.cli.model.Application.PARTS;
import static braid.cli.model.Application.STEADY;
import static braid.cli.model.History.Effect.GAP;
import static braid.cli.model.History.Effect.NOTICE;

/** The kinds of step. In a migration's statements, {@code T} stands for its table. */
enum Step {
    OPEN_TRANSACTION(run -> run.leaveOpen(run.someWrites(), false)),
    PREPARED_TRANSACTION(run -> run.leaveOpen(run.someWrites(), true)),
    BULK_UPDATE(run -> run.commit(run.application.updateAll(run.anyOf(Application.TABLES)))),
    TRUNCATE(run -> {
        String table = run.anyOf(Application.MIGRATED);
        run.migrate(
                table,
                NOTICE,
                "lock T;" + Application.enterAll(table, table, false) + "truncate T;"
                        + run.application.fill(table, 0, IDS / 2));
    }),

    ADD_COLUMN(run -> run.migrateAny(NOTICE, "alter table T add " + run.newName("extra") + " int")),
    ADD_COLUMN_WITH_DEFAULT(run -> run.migrateAny(GAP, "alter table T add " + run.newName("extra") + " int default 7")),
    ADD_COLUMN_OF_A_NEW_TYPE(run -> {
        String name = run.newName("quota");
        String table = run.anyOf(Application.MIGRATED);
        String update = run.application.updateAll(table, name + " = 7");
        run.migrate(table, NOTICE, "create domain %1$s as int; alter table T add %1$s %1$s;".formatted(name) + update);
    }),
    DROP_AND_ADD_COLUMN(run -> run.migrateAny(GAP, "alter table T drop note", "alter table T add note text")),
    RENAME_COLUMN(
            run -> run.migrateAny(GAP, "alter table T rename note to remark", "alter table T rename remark to note")),
    REWRITE_COLUMN(run -> run.migrateAny(GAP, "alter table T alter note type text using md5(note)")),
    WIDEN_KEY(
            run -> run.migrate("plain", GAP, "alter table T alter id type bigint", "alter table T alter id type int")),
    RENAME_LABEL(run -> run.migrate(
            "",
            GAP,
            "alter type mood rename value 'calm' to 'still'",
            "alter type mood rename value 'still' to 'calm'")),
    RENAME_TABLE(run -> run.migrateAny(GAP, "alter table T rename to T_aside", "alter table T_aside rename to T")),
    REPLACE_KEY(run -> run.migrate(
            "whole",
            GAP,
            "create unique index next_key on T (id); alter table T drop constraint T_pkey",
            "alter table T add constraint T_pkey primary key using index next_key")),
    CHANGE_NO_ROW(run ->
            run.migrateAny(NOTICE, "alter table T alter v set default 0; grant select on T to public; analyze T")),
    LEAVE_PUBLICATION(run -> run.migrate(
            run.anyOf(Application.MIGRATED.subList(0, 5)), GAP, "alter publication braid_shop drop table T")),
    NEW_PARTITION(run -> {
        int number = run.application.partitions;
        if (run.migrate(
                PARTS, GAP, Application.createPartition(number) + run.application.fill(PARTS, number * IDS, 50))) {
            run.application.partitions = number + 1;
        }
    }),
    DETACH_PARTITION(run -> run.migrate(
            PARTS,
            GAP,
            "alter table T detach partition T_1;" + Application.enterAll(PARTS, "T_1", false),
            "lock T; alter table T attach partition T_1 " + Application.boundsOf(1) + ";"
                    + Application.enterAll(PARTS, "T_1", true))),
    DROP_PARTITION(run -> run.migrate(
            PARTS,
            GAP,
            "lock T;" + Application.enterAll(PARTS, "T_0", false) + "drop table T_0",
            Application.createPartition(0))),
    NEW_TABLE_IN_A_LONG_TRANSACTION(run -> run.faults.spanPublication()),

    BREAK_CONNECTION(run -> run.faults.breakConnection(() -> run.commit(run.application.updateAll(STEADY)))),
    HANG_UP(run -> run.faults.hangUp()),
    SLOW_NETWORK(run -> run.rig.relay.delayMillis = run.rig.relay.delayMillis == 0 ? 1 + run.random.nextInt(20) : 0),
    KILL_NODE(run -> run.faults.kill(false)),
    KILL_ALL_NODES(run -> run.faults.kill(true)),
    FREEZE_NODE(run -> run.faults.freeze()),
    CRASH_DATABASE(run -> run.faults.crashDatabase()),
    STALL_STANDBY(run -> run.faults.stallStandby()),
    PAUSE(run -> run.faults.whilePaused(run::linger)),
    BACKFILL(run -> run.faults.backfill()),
    RESTORE_DATABASE(run -> run.faults.restoreDatabase()),
    LOSE_SLOT(run -> run.faults.loseSlot()),
    DROP_AND_ADD_SOURCE(run -> run.faults.dropAndAdd());

    interface Action {
        void on(ModelRun run) throws Exception;
    }

    @SuppressWarnings("ImmutableEnumChecker") // They keep no state.
    final Action action;

    Step(Action action) {
        this.action = action;
    }
}
