package braid.audit.check;

/** What the audit checks. */
public enum Promise {
    SAVED_ONCE("An acknowledged write is saved once, as it was sent and acknowledged"),
    ONE_STREAM("A saved change is in exactly one stream"),
    KEY_ORDER("A key's changes come in commit order, also across hand-offs"),
    NO_GAP("Followers and groups miss nothing, and repeat only where allowed"),
    RESUME("A cursor or an offset resumes exactly, on any node"),
    OFFSETS("Kafka offsets are dense and never change"),
    EARLIEST("Earliest misses nothing within retention"),
    LATEST("Latest misses no write sent after opening"),
    UNTIL_NOW("Until-now has every write acknowledged before opening"),
    BY_TIME("A start by time gives exactly the changes saved then or later"),
    SELECTION("A prefix feed or a partition has exactly its own changes"),
    FLOOD("A flood is saved once and in order, and every reader gets all of it"),
    FRESH("When healthy, a change is readable within 1 s"),
    TAKEOVER("While each shard has a majority, a write is saved and read within 3 s"),
    ABSENCE("Beside a node that has been dead for 10 s, shards serve again after the others restart"),
    FENCING("A worker that has lost a stream cannot commit it"),
    TIMES("A change's time is when it was saved, as far as the clocks are right"),
    RETRY_HINT("A refusal carries a retry hint"),
    IDLE("An idle partition is never read"),
    EXPIRY("A cursor fails before a trimmed change, and resumes after it"),
    HEAD_START("No trim overtakes a reader in its first seconds from earliest"),
    OLD_LAYOUTS("A dropped layout expires only the cursors of its streams from before it"),
    RECOVERY("After a forced recovery, a cursor past the loss fails and one before it resumes"),
    LOSS_IS_TOLD("A reader of changes that were given up gets an error, and no later change"),
    OLDER_CURSORS("No cursor from before or after a span that was given up fails"),
    STAYS_LOST("A lost write is not saved again, and its writer is told"),
    ACCESS("Only a live token with the right can read or write"),
    BAD_CURSOR("A damaged cursor, or one of another feed, stream or cluster, is an error"),
    LIMITS("The largest key and value come back whole, and larger ones are refused"),
    RECORDS("Records without a key or in a pinned table keep their partition and order, and no offset is misreported"),
    SNAPSHOTS("A snapshot has each key's latest value once, and then every later change"),
    UPGRADE("Cursors and offsets of the last release resume, and a mix of releases is refused"),
    CURSORS("A cursor has at most 64 URL-safe characters, and sorts in stream order"),
    NO_TROUBLE("No final error, endless wait or crashed node");

    final String text;

    Promise(String text) {
        this.text = text;
    }
}
