package braid.audit.check;

import braid.audit.record.Event.Committed;
import braid.audit.record.Event.Paged;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks the pages and commits of HTTP workers against those that were answered before they were asked for. */
record WorkerCheck(RecordedHistory history, Verdict verdict) {
    void run() {
        Map<Integer, List<Committed>> commits =
                history.all(Committed.class).stream().collect(Collectors.groupingBy(Committed::stream));
        history.all(Paged.class).stream()
                .collect(Collectors.groupingBy(Paged::stream))
                .forEach((stream, pages) -> checkStream(pages, commits.getOrDefault(stream, List.of())));
    }

    private void checkStream(List<Paged> pages, List<Committed> commits) {
        Map<Long, Paged> grants = new HashMap<>();
        for (Paged page : pages) {
            Paged first = grants.computeIfAbsent(page.epoch(), unused -> page);
            verdict.expect(
                    Promise.NO_GAP,
                    first.worker().equals(page.worker()),
                    () -> "two workers share an epoch: " + first + " and " + page);
            if (!page.firstCursor().isEmpty()) {
                checkNothingCommittedComes(page, commits);
            }
        }
        for (Committed commit : commits) {
            grants.values().stream()
                    .filter(grant -> grant.epoch() > commit.epoch() && grant.at() < commit.askedAt())
                    .findAny()
                    .ifPresent(grant ->
                            verdict.expect(Promise.FENCING, !commit.accepted(), () -> commit + " came after " + grant));
        }
    }

    private void checkNothingCommittedComes(Paged page, List<Committed> commits) {
        List<Committed> ignored = commits.stream()
                .filter(commit -> commit.accepted()
                        && commit.at() < page.askedAt()
                        && commit.cursor().compareTo(page.firstCursor()) >= 0)
                .toList();
        verdict.expect(Promise.NO_GAP, ignored.isEmpty(), () -> page + " repeats " + ignored.get(0));
    }
}
