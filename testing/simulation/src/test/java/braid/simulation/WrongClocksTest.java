package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.Groups;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.shard.time.DateProtocol.NodeTimes;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stamps never fall. So a time from the future must not get into one, and if it does, dates must part from stamps. */
class WrongClocksTest extends Story {
    private static final Duration YEAR = Duration.ofDays(365);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeapOfTheLeadersClockMisdatesNothingEvenIfAFollowersLeapsToo(boolean twoClocks) {
        start(3, 2, 20, 1);
        List<SimNode> wrong = twoClocks ? List.of(leaderOf(0), followerOf(0)) : List.of(leaderOf(0));
        wrong.forEach(node -> node.setClockOffset(YEAR));
        assertDatedAhead(Duration.ZERO);
        pass(5);
        assertDatedAhead(Duration.ZERO);

        wrong.forEach(node -> node.setClockOffset(Duration.ZERO));
        assertDatedAhead(Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aLeaderThatStartsBesideAWrongClockOrWithOneMisdatesNothing(int direction) {
        start(3, 2, 20, 1);
        SimNode preferred = leaderOf(0);
        SimNode wrong = direction > 0 ? preferred : followerOf(0);
        wrong.setClockOffset(YEAR.multipliedBy(direction));
        preferred.restart();
        pass(10);
        await(() -> leaderOf(0) == preferred);

        assertDatedAhead(Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aStepOfEveryClockIsFollowed(int nodes) {
        start(nodes, 2, 20, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(YEAR));
        pass(1);

        assertDatedAhead(YEAR);
    }

    @Test
    void aStepOfEveryClockThatIsLeftIsFollowed() {
        start(3, 2, 20, 1);
        followerOf(0).host.crash();
        cluster.nodes.forEach(node -> node.setClockOffset(YEAR));
        pass(4);

        assertDatedAhead(YEAR);
    }

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "3,false", "3,true"})
    void datesAndStartsByTimeFollowAllClocksBack(int nodes, boolean restarting) {
        start(nodes, 2, 20, 1);
        Reader following = world.await(cluster.operator.openReader(ReadOptions.feed("changes")));
        for (int leaps = 0; leaps < 2; leaps++) {
            setAllClocks(YEAR, restarting);
            pass(3);
            assertDatedAhead(YEAR);
            setAllClocks(Duration.ZERO, restarting);
            assertDatedAhead(Duration.ZERO);
        }
        pass(5);
        save(keyIn(1));
        pass(5);
        Instant between = now();
        pass(1);
        Write last = save(keyIn(0));

        List<Change> since =
                read(ReadOptions.feed("changes").from(Start.at(between)).untilNow());

        assertThat(since)
                .extracting(Change::stamp)
                .containsExactly(last.position().stamp());
        assertThat(since.get(0).time()).isBetween(between, now().plusSeconds(1));
        List<Change> followed = new ArrayList<>();
        await(() -> {
            Batch batch = following.poll();
            followed.addAll(batch == null ? List.of() : batch.changes());
            return followed.stream()
                    .anyMatch(change -> change.stamp() == last.position().stamp());
        });
        assertThat(followed.get(followed.size() - 1).time())
                .isEqualTo(since.get(0).time());
        Offset found = world.await(
                cluster.operator.call(new FindOffset(changes.id(), 0, Goal.TIMESTAMP, between.toEpochMilli())));
        assertThat(found.changes()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30 * 365})
    void aStartByTimeSkipsNothingForClocksThatWereBehindForAWhile(int days) {
        start(1, 2, 20, 1);
        pass(5);
        Instant before = now();
        pass(1);
        List<Write> writes = new ArrayList<>(List.of(save(keyIn(0))));
        for (Duration offset : List.of(Duration.ofDays(-days), Duration.ZERO)) {
            setAllClocks(offset, true);
            writes.add(save(keyIn(0)));
            pass(2);

            assertThat(read(ReadOptions.feed("changes").from(Start.at(before)).untilNow()))
                    .hasSameSizeAs(writes);
        }
        assertDatedAhead(Duration.ZERO);
    }

    /** The clocks may as well be a day behind now, so neither all changes nor none is surely right. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aStartInTheFutureIsRefusedIfTheClocksHaveShownItsTime(int nodes) {
        start(nodes, 2, 20, 1);
        for (Duration offset : List.of(Duration.ofDays(1), Duration.ZERO)) {
            setAllClocks(offset, false);
            pass(3);
            save(keyIn(0));
        }
        Start soon = Start.at(now().plusSeconds(60));
        Groups groups = cluster.operator.groups();
        List<Cursor> before = world.await(groups.checkpoints("known", "changes", Start.latest()));

        assertThatThrownBy(() -> read(ReadOptions.feed("changes").from(soon).untilNow()))
                .hasMessageContainingAll("clocks", "went back");
        assertRefused(ErrorCode.CONFLICT, () -> world.await(groups.checkpoints("new", "changes", soon)));
        assertRefused(ErrorCode.CONFLICT, () -> world.await(groups.seek("known", soon)));
        assertRefused(
                ErrorCode.CONFLICT,
                () -> world.await(cluster.operator.joinAsync(
                        GroupOptions.of("new", "changes").startingAt(soon))));
        assertThat(world.await(groups.checkpoints("known", "changes", soon))).isEqualTo(before);
        Start neverShown = Start.at(now().plus(Duration.ofDays(2)));
        assertThat(read(ReadOptions.feed("changes").from(neverShown).untilNow()))
                .isEmpty();
        pass(60);
        assertThat(read(ReadOptions.feed("changes").from(soon).untilNow())).isEmpty();
    }

    /** Kafka asks for the first record with such a timestamp, so there is nothing to guess. */
    @Test
    void aKafkaSearchForATimeThatTheClocksHaveShownAndNoRecordHasFindsNone() {
        start(1, 2, 20, 1);
        setAllClocks(Duration.ofDays(1), false);
        pass(3);
        Table other = cluster.createTable("other", 20, "");
        writer.write(other, "key", "value");
        await(writer::isDone);
        setAllClocks(Duration.ZERO, false);
        pass(3);
        save(keyIn(0));
        assertThat(cluster.datings()).anyMatch(dates -> dates.leadMillis() > 0);

        var partition =
                new ListOffsetsPartition().setTimestamp(now().plusSeconds(60).toEpochMilli());
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName("changes").setPartitions(List.of(partition))));
        var kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        var found = world.await(kafka.call(SimNode.kafkaAddressOf(0), request, 5, ListOffsetsResponseData.class))
                .topics()
                .get(0)
                .partitions()
                .get(0);

        assertThat(found.errorCode()).isZero();
        assertThat(found.offset()).isEqualTo(-1);
    }

    @Test
    void aStartByTimeFollowsClocksThatGoBackInTwoSteps() {
        start(1, 2, 20, 1);
        for (int hours = 2; hours >= 0; hours--) {
            setAllClocks(Duration.ofHours(hours), false);
            pass(3);
            save(keyIn(0));
        }
        pass(2);
        Instant between = now();
        pass(1);
        Write last = save(keyIn(0));

        assertThat(read(ReadOptions.feed("changes").from(Start.at(between)).untilNow()))
                .extracting(Change::stamp)
                .containsExactly(last.position().stamp());
    }

    @Test
    void aSecondStepBackThatWasUndoneHidesNothingFromBeforeTheFirst() {
        start(1, 2, 20, 1);
        pass(5);
        Instant before = now();
        pass(1);
        List<Write> writes = new ArrayList<>();
        for (int hours : List.of(0, 2, 0, -1, 0)) {
            setAllClocks(Duration.ofHours(hours), false);
            pass(3);
            writes.add(save(keyIn(0)));
        }
        pass(3);

        assertThat(read(ReadOptions.feed("changes").from(Start.at(before)).untilNow()))
                .hasSameSizeAs(writes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"24,-1,0", "2,1,-1,0", "-1,24,-2,0"})
    void clocksThatWereCorrectedTooFarHideNothingThatIsRightlyDated(String hours) {
        start(3, 2, 20, 1);
        pass(5);
        Instant before = now();
        pass(1);
        List<Write> writes = new ArrayList<>(List.of(save(keyIn(1))));
        for (String offset : hours.split(",", -1)) {
            setAllClocks(Duration.ofHours(Integer.parseInt(offset)), false);
            pass(4);
            writes.add(save(keyIn(0)));
        }
        pass(3);

        assertThat(read(ReadOptions.feed("changes").from(Start.at(before)).untilNow()))
                .hasSameSizeAs(writes);
        Offset found = world.await(
                cluster.operator.call(new FindOffset(changes.id(), 0, Goal.TIMESTAMP, before.toEpochMilli())));
        assertThat(found.changes()).isZero();
    }

    /** Either way the clocks go back to before a change, and no change has a time of the leap. */
    @ParameterizedTest
    @CsvSource({"0,-60", "15,0"})
    void aStartByTimeWorksOnceRetentionHasPassedALeapAndAnOvershoot(int secondsBefore, int secondsAfter) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        setAllClocks(Duration.ofSeconds(secondsBefore), false);
        pass(3);
        save(keyIn(0));
        leapAndGoBackTo(Duration.ofSeconds(secondsAfter));
        setAllClocks(Duration.ZERO, false);
        save(keyIn(0));
        pass(60);
        save(keyIn(0));
        pass(2);
        Instant between = now();
        pass(1);
        Write last = save(keyIn(0));

        assertThat(read(ReadOptions.feed("changes").from(Start.at(between)).untilNow()))
                .extracting(Change::stamp)
                .containsExactly(last.position().stamp());
        Offset found = world.await(
                cluster.operator.call(new FindOffset(changes.id(), 0, Goal.TIMESTAMP, between.toEpochMilli())));
        assertThat(found.changes()).isEqualTo(3);
    }

    @Test
    void aStartByTimeIsRefusedIfAnExpiredChangeFromBeforeALeapHasALaterTime() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        save(keyIn(0));
        pass(2);
        Instant between = now();
        pass(1);
        save(keyIn(1));
        leapAndGoBackTo(Duration.ofMinutes(-1));
        save(keyIn(0));
        setAllClocks(Duration.ZERO, false);
        pass(60);

        assertThatThrownBy(() ->
                        read(ReadOptions.feed("changes").from(Start.at(between)).untilNow()))
                .hasMessageContaining("retention has removed");
        assertThatThrownBy(() -> world.await(
                        cluster.operator.call(new FindOffset(changes.id(), 0, Goal.TIMESTAMP, between.toEpochMilli()))))
                .hasMessageContainingAll("retention has removed", "clocks went back");
    }

    /** The shard's last trimmed change is the leap's, and says nothing of the one before. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true"})
    void aStartByTimeIsRefusedIfALaterChangeExpiredDuringALeap(boolean idleLeapBefore, boolean idleLeapAfter) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        pass(2);
        Instant before = now();
        pass(1);
        save(keyIn(0));
        if (idleLeapBefore) {
            leapAndGoBackTo(Duration.ofHours(-1));
        }
        leapUntilItsChangeHasExpired();
        setAllClocks(Duration.ofHours(-1), false);
        pass(3);
        save(keyIn(0));
        if (idleLeapAfter) {
            leapAndGoBackTo(Duration.ofHours(-2));
        }
        setAllClocks(Duration.ZERO, false);
        pass(3);
        save(keyIn(0));

        assertRefused(
                ErrorCode.CURSOR_EXPIRED,
                () -> read(ReadOptions.feed("changes").from(Start.at(before)).untilNow()));
        assertRefused(
                ErrorCode.CURSOR_EXPIRED,
                () -> world.await(
                        cluster.operator.call(new FindOffset(changes.id(), 0, Goal.TIMESTAMP, before.toEpochMilli()))));
    }

    /** Each step sets the clocks, in hours, and saves a change or only reads. The first leap's times are still to come. */
    @ParameterizedTest
    @ValueSource(strings = {"24 save", "24 read", "24 save,12 save", "0 save,24 read,-1 save"})
    void aStartByTimeWorksAfterASecondLeapThoughRetentionHasPassedTheFirst(String steps) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        for (String leap : List.of(steps, "24 save")) {
            for (String step : (leap + ",0 save").split(",", -1)) {
                setAllClocks(Duration.ofHours(Integer.parseInt(step.split(" ", -1)[0])), false);
                pass(3);
                if (step.endsWith("save")) {
                    save(keyIn(0));
                } else {
                    read(ReadOptions.feed("changes").untilNow());
                }
            }
            pass(60);
            assertThat(read(ReadOptions.feed("changes").untilNow())).isEmpty();
        }
        save(keyIn(0));
        pass(2);
        Instant between = now();
        pass(1);
        Write last = save(keyIn(0));

        assertThat(read(ReadOptions.feed("changes").from(Start.at(between)).untilNow()))
                .extracting(Change::stamp)
                .containsExactly(last.position().stamp());
    }

    @Test
    void aStartAfterTheLastChangeSkipsNoneThatClocksWhichWereBehindHaveMisdatedSince() {
        start(3, 2, 20, 1);
        save(keyIn(0));
        pass(2);
        Instant between = now();
        pass(2);
        read(ReadOptions.feed("changes").untilNow());
        setAllClocks(Duration.ofDays(-1), false);
        pass(3);
        Write misdated = save(keyIn(0));
        assertThat(cluster.datings()).anyMatch(dates -> dates.leadMillis() > 0);

        for (Duration offset : List.of(Duration.ofDays(-1), Duration.ZERO)) {
            setAllClocks(offset, false);
            pass(3);
            assertThat(read(ReadOptions.feed("changes").from(Start.at(between)).untilNow()))
                    .extracting(Change::stamp)
                    .containsExactly(misdated.position().stamp());
        }
    }

    @Test
    void changesThatRightClocksSaveOutOfTheCatalogsReachKeepTheirTimes() {
        start(6, 2, 20, 1);
        List<SimNode> near = cluster.replicasOf(Catalog.SHARD);
        int far = near.containsAll(cluster.replicasOf(0)) ? 1 : 0;
        assertThat(cluster.replicasOf(far)).doesNotContainAnyElementsOf(near);
        save(keyIn(0));
        save(keyIn(1));
        near.forEach(one -> cluster.replicasOf(far).forEach(other -> network.cut(one.name(), other.name())));
        near.forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
        pass(20);
        Instant before = now();
        pass(1);
        Write rightlyDated = save(keyIn(far));
        setAllClocks(Duration.ZERO, false);
        network.heal();
        awaitHealth();
        pass(10);

        assertThat(read(ReadOptions.feed("changes").from(Start.at(before)).untilNow()))
                .extracting(Change::stamp)
                .containsExactly(rightlyDated.position().stamp());
    }

    @Test
    void aLeaderDoesNotTakeSilenceForAgreementWithItsClock() {
        start(3, 6, 60, 1);
        save(6, this::keyIn);
        assertThat(IntStream.range(0, 6).mapToObj(this::leaderOf)).contains(leaderOf(Catalog.SHARD));
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof NodeTimes)) {
                wire.accept(envelope, 0);
            }
        });
        leaderOf(Catalog.SHARD).setClockOffset(Duration.ofHours(-1));
        pass(30);

        assertThat(cluster.datings()).containsOnly(Dates.NONE);
    }

    @ParameterizedTest
    @CsvSource({"-24,false", "24,false", "24,true"})
    void lagIsTheAgeOfTheOldestChangeWhateverTheClocksDidSince(int hours, boolean savedMeanwhile) {
        start(3, 2, 20, 1);
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.earliest()));
        if (!savedMeanwhile) {
            save(keyIn(0));
        }
        for (int offset : List.of(hours, 0)) {
            setAllClocks(Duration.ofHours(offset), false);
            pass(4);
            save(keyIn(0));
        }
        pass(10);

        assertThat(world.await(cluster.operator.groups().show("search"))
                        .streams()
                        .get(0)
                        .lag()
                        .millis())
                .isBetween(savedMeanwhile ? 10_000L : 17_500L, savedMeanwhile ? 15_000L : 20_000L);
    }

    @Test
    void movesRecoveriesAndErrorsAreDatedRightlyOnceTheClocksAre() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        for (Duration offset : List.of(YEAR, Duration.ZERO)) {
            setAllClocks(offset, false);
            pass(3);
            save(keyIn(0));
        }
        String thisYear = now().toString().substring(0, 5);
        Write missed = save(keyOfStream(0));

        assertThat(world.await(move(keyOfStream(0), 1)).time()).isBetween(now().minusSeconds(2), now().plusSeconds(1));
        backUp();
        assertThat(world.await(cluster.operator.admin().previewRestore()).time())
                .isBetween(now().minusSeconds(30), now());
        pass(40);
        assertThat(readToEnd(reader().afterStamp(missed.position().stamp() - 1)).failure())
                .hasMessageMatching("Cannot read on from " + thisYear + ".* from " + thisYear + ".*");
        followerOf(0).host.kill();
        cluster.nodes.stream()
                .filter(SimNode::isRunning)
                .findFirst()
                .orElseThrow()
                .host
                .kill();
        pass(5);
        assertThat(world.await(cluster.operator.admin().previewRecovery(0)).time())
                .isBetween(now().minusSeconds(120), now());
    }

    @Test
    void aChangeIsRightlyDatedSoonAfterTheClocksWereSetBackInTurn() {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(1)));
        pass(3);
        save(2, this::keyIn);
        List.of(leaderOf(0), leaderOf(1)).forEach(node -> node.setClockOffset(Duration.ZERO));
        save(2, this::keyIn);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ZERO));
        pass(2);

        save(keyIn(0));

        Instant soon = Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000 + 60_000);
        assertThat(read(ReadOptions.feed("changes").untilNow()).get(4).time()).isBefore(soon);
    }

    @Test
    void aStartByTimeWorksThoughChangesWereSavedInALeapBeforeAnOvershoot() {
        leapWithAChangeAndLetItExpire(Duration.ofMinutes(-1));
        Instant now = Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);

        assertThatCode(() ->
                        read(ReadOptions.feed("changes").from(Start.at(now)).untilNow()))
                .doesNotThrowAnyException();
    }

    @Test
    void aStartByTimeWorksThoughAChangeWasSavedWhileTheShiftWasRecorded() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        save(keyIn(0));
        setAllClocks(YEAR, false);
        pass(3);
        read(ReadOptions.feed("changes").untilNow());
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof NodeTimes ? 2_500_000 : 0));
        setAllClocks(Duration.ofMinutes(-1), false);
        save(2, this::keyIn);
        await(() -> leadMillis() > 0);
        setAllClocks(Duration.ZERO, false);
        pass(60);

        assertThatCode(() ->
                        read(ReadOptions.feed("changes").from(Start.at(now())).untilNow()))
                .doesNotThrowAnyException();
    }

    @Test
    void aStartByTimeWorksAfterALeapThatOutlastedRetention() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        leapUntilItsChangeHasExpired();
        setAllClocks(Duration.ZERO, false);
        save(keyIn(0));
        pass(3);

        assertThatCode(() ->
                        read(ReadOptions.feed("changes").from(Start.at(now())).untilNow()))
                .doesNotThrowAnyException();
    }

    @Test
    void aKafkaSearchForAFutureTimeFindsNoneOnceALeapHasExpired() {
        leapWithAChangeAndLetItExpire(Duration.ZERO);
        long soon = cluster.operatorHost.loop().wallMicros() / 1000 + 60_000;

        var found = cluster.operator.call(new FindOffset(changes.id(), 0, Goal.TIMESTAMP, soon));
        await(found::isDone);

        assertThat(found).isCompleted();
    }

    /** The change of the leap is in another table. */
    private void leapWithAChangeAndLetItExpire(Duration offsetAfterwards) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        cluster.createTable("other", 20, "");
        save(keyIn(0));
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(365)));
        pass(3);
        world.await(cluster.operator.writer().put("other", "key", "value"));
        for (Duration offset : List.of(offsetAfterwards, Duration.ZERO)) {
            cluster.nodes.forEach(node -> node.setClockOffset(offset));
            pass(3);
            save(keyIn(0));
        }
        pass(60);
        save(keyIn(0));
        pass(1);
    }

    private void setAllClocks(Duration offset, boolean restarting) {
        cluster.nodes.forEach(node -> node.setClockOffset(offset));
        if (restarting) {
            cluster.nodes.forEach(node -> node.host.kill());
            cluster.nodes.forEach(SimNode::restart);
        }
    }

    /** A reader carries the stamps into the next year, and nothing is saved there. */
    private void leapAndGoBackTo(Duration offset) {
        long lead = leadMillis();
        setAllClocks(YEAR, false);
        pass(3);
        read(ReadOptions.feed("changes").untilNow());
        setAllClocks(offset, false);
        await(() -> leadMillis() > lead + YEAR.toMillis() / 2);
    }

    private void leapUntilItsChangeHasExpired() {
        setAllClocks(YEAR, false);
        pass(3);
        save(keyIn(0));
        pass(40);
    }

    private long leadMillis() {
        return cluster.datings().stream().mapToLong(Dates::leadMillis).max().orElse(0);
    }

    private Instant now() {
        return Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);
    }

    private void assertDatedAhead(Duration offset) {
        long stamp = save(keyIn(0)).position().stamp();
        long saved = read(ReadOptions.feed("changes")
                        .from(Start.afterStamp(stamp - 1))
                        .untilNow())
                .get(0)
                .time()
                .toEpochMilli();
        long expected = cluster.operatorHost.loop().wallMicros() / 1000 + offset.toMillis();
        assertThat(saved).isBetween(expected - 1_000, expected + 1_000);
    }
}
