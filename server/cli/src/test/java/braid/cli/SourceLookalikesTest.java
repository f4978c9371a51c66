package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.Start;
import braid.local.ClusterPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An erasure takes other spellings of a key in a source's tables, and in no table that only has its prefix. */
final class SourceLookalikesTest extends SourceFixture {
    private static final String OWN = "shop.derived.pairs";

    @Test
    void aTeamsOwnTableLosesOnlyTheGivenKeyAndGetsNoDelete() throws Exception {
        start(ClusterPlan.of(1));
        sql("create table users (id int primary key)");
        add().succeeded();
        catchUp("shop");
        shell.run("table", "create", OWN, "--keep", "latest").succeeded();
        List.of("{\"id\":17}", "{\"id\":\"17\"}")
                .forEach(key -> shell.run("put", OWN, key, "kept").succeeded());

        shell.run("erase", OWN, "{\"id\":17}", "--force").succeeded();

        assertThat(rowKeysOf(read(OWN, Start.snapshot()))).containsExactly("{\"id\":\"17\"}");
        assertThat(changes(OWN)).hasSize(2);
    }

    @Test
    void aSmallNumericAndANumberInJsonbAreFoundWithoutQuotes() throws Exception {
        start(ClusterPlan.of(1));
        sql(
                "create table users (n numeric, doc jsonb, primary key (n, doc)); insert into users values (0.0000001, '17')");
        add().succeeded();
        catchUp("shop");
        sql("delete from users");
        catchUp("shop");

        shell.run("erase", "shop.public.users", "{\"n\":0.0000001,\"doc\":17}", "--force")
                .succeeded();

        assertThat(rowKeysOf(changes("shop.public.users"))).isEmpty();
    }

    private static List<String> rowKeysOf(List<Change> changes) {
        return changes.stream()
                .filter(change -> !change.isDelete())
                .map(Change::keyText)
                .toList();
    }
}
