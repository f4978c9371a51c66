package braid.postgres;

/**
 * Lets the server forget the log up to a saved checkpoint, but not the making of a table that no survey has found yet. The
 * {@link FirstChanges} are read from there.
 */
final class SlotHold {
    private final SlotStream stream;
    private final Checkpoints checkpoints;
    private long confirmed;
    private long savedBeforeSurvey;
    private long surveyedLsn;

    SlotHold(SlotStream stream, Checkpoints checkpoints) {
        this.stream = stream;
        this.checkpoints = checkpoints;
        confirmed = checkpoints.saved().lsn();
    }

    void onSurveyBegun() {
        savedBeforeSurvey = checkpoints.saved().lsn();
    }

    /** The round's new tables, if it has any, must have been dealt with. */
    void onEnded(Round.Result round) {
        if (round.survey().isPresent() && round.newTables().lsn() > surveyedLsn) {
            surveyedLsn = round.newTables().lsn();
            confirm(savedBeforeSurvey);
        }
    }

    void confirmSaved() {
        if (checkpoints.saved().lsn() <= surveyedLsn) {
            confirm(checkpoints.saved().lsn());
        }
    }

    private void confirm(long lsn) {
        if (lsn > confirmed) {
            confirmed = lsn;
            stream.confirm(lsn);
        }
    }
}
