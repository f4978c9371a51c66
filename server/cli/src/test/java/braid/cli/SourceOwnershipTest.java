package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Change;
import braid.local.ClusterPlan;
import braid.model.ErrorCode;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.DropWriter;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.SourceProtocol.SourceState;
import braid.wire.Bytes;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/** Only a source acts on its writer's name, and it takes no slot from another cluster. */
@Timeout(180)
final class SourceOwnershipTest extends SourceFixture {
    private static final String ORDERS = "create table orders (id int primary key); insert into orders values (1)";

    @Test
    void nobodyElseOpensOrDropsASourcesName() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS);
        add().succeeded();
        awaitEqual("orders");
        shell.run("source", "pause", "shop").succeeded();
        sql("insert into orders values (2); delete from orders where id = 2");
        long epoch = braid.await(braid.namedWriters().list()).get(0).epoch();

        for (CompletableFuture<?> attempt : List.of(
                braid.openNamedWriter("shop.shop"),
                braid.namedWriters().drop("shop.shop"),
                braid.call(new DropWriter("shop.shop", epoch)),
                braid.call(new SaveCheckpoint("shop.shop", epoch, 0, new Checkpoint(Bytes.EMPTY, Bytes.EMPTY))))) {
            assertThatThrownBy(attempt::join).hasMessageContaining("belongs to the source 'shop'");
        }

        braid.namedWriter("other.shop").close();
        shell.run("source", "resume", "shop").succeeded();
        catchUp("shop");
        assertThat(changes("shop.public.orders")).hasSize(3);
    }

    @Test
    void aSourceTakesNoNameThatIsInUseAndLeavesNoneBehind() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS);
        braid.namedWriter("shop.shop").close();
        add().failedWith(ErrorCode.ALREADY_EXISTS, "DELETE /v1/writers/shop.shop");

        braid.await(braid.namedWriters().drop("shop.shop"));
        add().succeeded();
        awaitEqual("orders");
        shell.run("source", "drop", "shop", "--force", "--leave-slot").succeeded();

        assertThat(braid.await(braid.namedWriters().list())).isEmpty();
    }

    @Test
    void aRestoredClusterLeavesASlotThatAnotherReads() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS);
        add().succeeded();
        awaitEqual("orders");
        cluster.kill(0);
        cluster.copyDisk(0);
        cluster.restoreDisk(0);
        cluster.nameRestore(0, "rehearsal");
        await("an idle slot", () -> readers().isEmpty());

        try (Connection live = DriverManager.getConnection(
                postgres.url() + "&replication=database&assumeMinServerVersion=10&preferQueryMode=simple")) {
            PGReplicationStream unused = live.unwrap(PGConnection.class)
                    .getReplicationAPI()
                    .replicationStream()
                    .logical()
                    .withSlotName("braid_shop")
                    .withSlotOption("proto_version", 1)
                    .withSlotOption("publication_names", "braid_shop")
                    .start();
            List<String> reader = readers();
            cluster.start(0);
            braid.abort();
            connect();
            cluster.awaitReady();
            awaitState(SourceState.NEEDS_REPAIR);

            shell.run("source", "repair", "shop").failedWith(ErrorCode.CONFLICT, "Another cluster reads the slot");
            shell.run("source", "drop", "shop", "--force").failedWith(ErrorCode.CONFLICT, "--leave-slot");
            assertThat(readers()).hasSize(1).isEqualTo(reader);
        }

        await("an idle slot", () -> readers().isEmpty());
        assertThat(status().progress().state()).isEqualTo(SourceState.NEEDS_REPAIR);
        shell.run("source", "repair", "shop").succeeded();
        awaitEqual("orders");
    }

    @Test
    void ofTwoSourcesWithOneKeyTheLaterChangeStands() throws Exception {
        start(ClusterPlan.of(1));
        for (int part = 0; part < 2; part++) {
            postgres.execute("create database part" + part + " owner app");
            in(part, ORDERS);
            addPart(part);
            catchUp("p" + part);
        }

        in(1, "delete from orders");
        catchUp("p1");

        assertThat(changes("shop.public.orders")).hasSize(3);
        assertThat(rowsAfter(changes("shop.public.orders"))).isEmpty();
    }

    @Test
    void aSourceThatIsAddedAgainCopiesAndSendsNoChangeInBetween() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS);
        add().succeeded();
        awaitEqual("orders");
        assertThat(shell.run("source", "drop", "shop").succeeded()).contains("does not send the single changes");
        shell.run("source", "drop", "shop", "--force").succeeded();
        sql("insert into orders values (2); delete from orders where id = 2");

        add().succeeded();

        awaitEqual("orders");
        assertThat(changes("shop.public.orders")).extracting(Change::keyText).containsOnly("{\"id\":1}");
    }

    @Test
    void otherSettingsLoseNoChangeAndLeaveTheRowsOfAnExcludedTable() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS + ";" + ORDERS.replace("orders", "users") + ";" + ORDERS.replace("orders", "stock"));
        add("--exclude", "public.stock").succeeded();
        awaitEqual("orders");
        shell.run("source", "pause", "shop").succeeded();
        sql("insert into orders values (2); delete from orders where id = 2");
        add("--exclude", "public.users").failedWith(ErrorCode.ALREADY_EXISTS, "--replace");
        add("--replace", "--into", "other").failedWith(ErrorCode.CONFLICT, "cannot change");
        add("--replace", "--exclude", "public.usres").failedWith(ErrorCode.CONFLICT, "No table matches");

        passwordFile = Files.move(passwordFile, folder.resolve("moved"));
        add("--replace", "--exclude", "public.users").succeeded();
        shell.run("source", "resume", "shop").succeeded();

        awaitEqual("stock");
        sql("delete from users");
        catchUp("shop");
        assertThat(changes("shop.public.orders")).extracting(Change::isDelete).containsExactly(false, false, true);
        assertThat(changes("shop.public.users")).hasSize(1);
        assertThat(status().progress().tables()).hasSize(2);
        add("--replace").succeeded();
        awaitEqual("users");
    }

    private List<String> readers() throws Exception {
        return postgres.query("select active_pid from pg_replication_slots where active");
    }
}
