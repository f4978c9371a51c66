package braid.postgres;

import static braid.postgres.CapturedChange.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A value's form does not depend on whether a query finds its type at that moment. */
final class LateTypesTest extends SourceFixture {
    private static final String USERS = "public.users";
    private static final String MIGRATION = "create type role as enum ('reader', 'editor'); create domain quota as int;"
            + "alter table users add roles role[], add quota quota; update users set roles = '{reader}', quota = 7";

    @BeforeEach
    void followUsers() throws Exception {
        sql("create table users (id int primary key); insert into users values (1)");
        follow();
    }

    @Test
    void aTypeWhoseCommitWaitsForAStandbyIsWaitedFor() throws Exception {
        FutureTask<Void> migration = commitAndWaitForStandby(MIGRATION);
        String lookUp =
                "select count(*) from pg_stat_activity where query = 'SELECT pg_current_snapshot()' and state = 'idle'";
        await(
                "a look at the type",
                () -> number(lookUp) > 0 || !sink.changes(USERS, UPDATE).isEmpty());
        endWaitForStandby(migration);
        hearAll();

        assertThat(sink.changes(USERS, UPDATE).get(0).after())
                .isEqualTo(MemorySink.json("{\"id\":1,\"roles\":[\"reader\"],\"quota\":7}"));
    }

    @Test
    void aDomainThatIsDroppedBeforeItsRowsAreReadKeepsTheFormOfItsBase() throws Exception {
        stopCapture();
        sql(MIGRATION);
        sql("drop domain quota cascade");
        startCapture();
        hearAll();

        assertThat(sink.changes(USERS, UPDATE).get(0).after().get("quota")).isEqualTo(MemorySink.json("7"));
    }
}
