package braid.raft.model;

/** What the model can do without, to show that it is needed. */
enum Rule {
    /** Until a step from three voters to two is finished, a unanimous vote includes the third. */
    THIRD_VOTES,
    /** Until then, a replica that starts also waits for the third's term. */
    THIRD_ANSWERS,
    /** Until a step from two voters to three is finished, a commit needs both of the two. */
    BOTH_SAVE,
    /** Until then, an election needs both of the two. */
    BOTH_VOTE,
    /** The entry that finishes a step is appended only once the step is committed. */
    FINISH_AFTER_COMMIT,
    /** The newest log among the answers says whom a replica that starts must hear. */
    NEWEST_LOG_DECIDES,
    /** It takes a term more while that log's members are not committed, since one that they omit may be a candidate. */
    TERM_MORE_IN_A_CHANGE,
    /** A learner takes a term more if two voters are silent: one may have made it a voter, and one may hold its vote. */
    LEARNER_TERM_MORE,
    /** Until trusted, it does not vote in the next term for a node that did not answer, whose ballot may be older. */
    NO_VOTE_IN_AN_OLDER_BALLOT,
    /** A replica that starts does not wait for a member that is no voter. */
    ABSENT_NOT_AWAITED,
    /** A member that is no voter may stand. */
    LEARNER_STANDS,
    /** A vote from a disk that cannot save its term counts only in a unanimous vote. */
    UNSAVED_ONLY_IF_UNANIMOUS,
    /** And then a majority must have saved theirs. */
    MAJORITY_SAVES_THE_TERM,
    /** A voter whose disk is stuck may stand, with such a vote of its own. */
    STUCK_VOTER_STANDS,
    /** A leader that reads the present without an entry counts only trusted voters. */
    ONLY_THE_TRUSTED_CONFIRM,
    /** No unanimous vote counts that has an empty disk's and that of one whose last write is torn or damaged. */
    NO_DOUBT_BESIDE_AN_EMPTY_DISK,
    /** A leader lets a follower commit by itself only what it has saved. */
    VOUCH_FOR_THE_SAVED,
    /** And only once an entry of its own term is committed. */
    VOUCH_ONCE_SETTLED,
    /** And only if the two are a majority. */
    VOUCH_FOR_A_MAJORITY,
    /** The follower forgets that in a new term. */
    VOUCH_ENDS_WITH_THE_TERM,
    /** The limit of the promise: only one disk at a time has lost data. */
    ONE_LOST_DISK
}
