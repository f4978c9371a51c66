package braid.raft.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.model.Model.Bounds;
import braid.raft.model.Search.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small searches. {@link Search#main} runs larger ones. */
class ModelTest {
    @ParameterizedTest
    @CsvSource({
        "ALL_IN,      3, 2, 2, 1",
        "ONE_OUT,     3, 2, 2, 1",
        "ANOTHER_OUT, 3, 2, 1, 2",
        "FORKED,      4, 2, 1, 1",
        "REPLACED,    4, 1, 1, 1",
        "LAST_JOINS,  5, 1, 1, 1",
        "ALL_JOINED,  5, 1, 1, 1"
    })
    void nothingIsLostAndServiceReturns(Start start, int nodes, int terms, int entries, int restarts) {
        Outcome outcome = search(new Model(new Bounds(start, nodes, terms, entries, restarts, 0)));

        assertThat(outcome.broken()).as(outcome.story()).isNull();
        assertThat(outcome.states()).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @CsvSource({
        "THIRD_VOTES,           ALL_IN,      3, 2, 2, 1, a leader lacks a committed entry",
        "THIRD_ANSWERS,         FORKED,      4, 3, 2, 1, a leader lacks a committed entry",
        "BOTH_SAVE,             ONE_OUT,     3, 1, 2, 1, a leader lacks a committed entry",
        "BOTH_VOTE,             ONE_OUT,     3, 3, 3, 1, two leaders in a term",
        "FINISH_AFTER_COMMIT,   ALL_IN,      3, 2, 3, 1, a leader lacks a committed entry",
        "TERM_MORE_IN_A_CHANGE, FOUR_VOTERS, 4, 2, 2, 1, a leader lacks a committed entry",
        "NEWEST_LOG_DECIDES,    ANOTHER_OUT, 3, 1, 0, 1, service does not return without the absent voter",
        "ABSENT_NOT_AWAITED,    ONE_OUT,     3, 1, 0, 1, service does not return without the absent voter",
        "LEARNER_STANDS,        ALL_IN,      3, 2, 3, 1, service does not return with all nodes up",
        "ONLY_THE_TRUSTED_CONFIRM, ALL_IN,   3, 2, 2, 1, a read misses a committed entry",
        "VOUCH_FOR_THE_SAVED,   ALL_IN,      3, 2, 2, 0, a leader lacks a committed entry",
        "VOUCH_ONCE_SETTLED,    ALL_IN,      3, 4, 4, 0, a leader lacks a committed entry",
        "VOUCH_FOR_A_MAJORITY,  ONE_OUT,     3, 2, 2, 1, a leader lacks a committed entry",
        "VOUCH_ENDS_WITH_THE_TERM, ALL_IN,   3, 3, 3, 0, a leader lacks a committed entry",
        "ONE_LOST_DISK,         ONE_OUT,     3, 1, 0, 2, ''"
    })
    void eachRuleIsNeeded(Rule rule, Start start, int nodes, int terms, int entries, int restarts, String broken) {
        Outcome outcome = search(new Model(new Bounds(start, nodes, terms, entries, restarts, 0), rule));

        assertThat(outcome.broken()).as(outcome.story()).contains(broken);
    }

    @Test
    void nothingIsLostBesideAStuckDisk() {
        Outcome outcome = search(new Model(new Bounds(Start.ALL_IN, 3, 2, 2, 1, 1)));

        assertThat(outcome.broken()).as(outcome.story()).isNull();
    }

    @Test
    void nothingIsLostToADamagedWriteBesideAnEmptyDisk() {
        Bounds bounds = new Bounds(Start.ALL_IN, 3, 2, 2, 2, 0, true);

        Outcome outcome = search(new Model(bounds));
        Outcome without = search(new Model(bounds, Rule.NO_DOUBT_BESIDE_AN_EMPTY_DISK));

        assertThat(outcome.broken()).as(outcome.story()).isNull();
        assertThat(without.broken()).as(without.story()).contains("a leader lacks a committed entry");
    }

    @Test
    void aStuckVoterMustStand() {
        Outcome outcome = search(new Model(new Bounds(Start.ALL_IN, 3, 2, 2, 1, 1), Rule.STUCK_VOTER_STANDS));

        assertThat(outcome.broken()).as(outcome.story()).contains("service does not return beside a stuck disk");
    }

    private static Outcome search(Model model) {
        return Search.run(model, 1, 23);
    }
}
