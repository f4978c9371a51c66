package braid.metadata;

import static java.util.Objects.requireNonNullElse;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Keeps an operator's request from taking effect after a later one about the same subject, as when a copy of it has
 * waited in a paused node. A request carries a ticket, which is the stamp of an entry of the catalog's log, so tickets
 * rise whatever the clocks say. The catalog keeps the last ticket of each recent subject. A ticket also expires, once
 * the leader has known it for a minute by its own stopwatch. For use within a change.
 */
public final class RequestOrdering {
    /** A request that is older than the last orders about so many subjects counts as overtaken. */
    public static final int MOST_SUBJECTS = 256;

    static final long LOOK_MICROS = 1_000_000;

    private static final int LOOKS_A_TICKET_LASTS = 60;

    private static final Kind<Book> BOOK = new Kind<>("orders/", Book.class);

    /** {@code floor} is the highest ticket among the subjects that were dropped from the list. */
    private record Book(long floor, List<Last> recent) {}

    private record Last(String subject, long ticket) {}

    private final Catalog catalog;
    private final LongSupplier lastStamp;

    /** The last stamp at each of the last looks of this leadership, the oldest first. */
    private final ArrayDeque<Long> looks = new ArrayDeque<>();

    private long expiredThrough = Long.MIN_VALUE;

    RequestOrdering(Catalog catalog, LongSupplier lastStamp) {
        this.catalog = catalog;
        this.lastStamp = lastStamp;
    }

    public static String feed(String name) {
        return "feed '" + name + "'";
    }

    public static String node(int node) {
        return "node " + node;
    }

    /** Checks a draft and then, even if it is empty, keeps earlier tickets from taking effect. */
    public void confirm(Draft draft, String subject, long ticket) {
        check(draft, subject, ticket);
        note(draft, subject, ticket);
    }

    /** Refuses a filled-in draft if a later order has come first, or its ticket has expired. One that changes nothing may be a repeat, and passes. */
    public void check(Draft draft, String subject, long ticket) {
        if (!draft.puts().isEmpty() && ticket < lastOf(subject)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "A later request about %s has overtaken this one. Look at it again.".formatted(subject));
        }
        checkAge(draft, ticket);
    }

    /** Refuses a filled-in draft whose ticket has expired. */
    public void checkAge(Draft draft, long ticket) {
        if (!draft.puts().isEmpty() && ticket <= expiredThrough) {
            throw new BraidException(
                    ErrorCode.FENCED, "The request took over a minute to arrive, and has changed nothing. Repeat it.");
        }
    }

    /** To be called on the leader, with pauses of {@link #LOOK_MICROS}. */
    void look() {
        looks.add(lastStamp.getAsLong());
        if (looks.size() > LOOKS_A_TICKET_LASTS) {
            expiredThrough = looks.remove();
        }
    }

    /** A new leadership may follow a recovery, after which tickets can be lower than stamps that this node has seen. */
    void forgetAges() {
        looks.clear();
        expiredThrough = Long.MIN_VALUE;
    }

    /** Returns the highest ticket that is kept with its subject, or 0. */
    public long lastNamed() {
        return book().recent.stream().mapToLong(Last::ticket).max().orElse(0);
    }

    /** Forgets the subjects of the orders up to a ticket. Any earlier ticket then counts as overtaken. */
    public void forgetThrough(Draft draft, long ticket) {
        Book book = book();
        List<Last> later =
                book.recent.stream().filter(last -> last.ticket > ticket).toList();
        if (later.size() < book.recent.size()) {
            draft.put(BOOK, "", new Book(Math.max(book.floor, ticket), later));
        }
    }

    /** Keeps every ticket that has been given out from taking effect. */
    public void close(Draft draft, String subject) {
        note(draft, subject, Long.MAX_VALUE);
    }

    /** A ticket that this log never gave out, as from before a restore, must not shut out those to come. */
    private void note(Draft draft, String subject, long claimed) {
        long ticket = Math.min(claimed, lastStamp.getAsLong() + 1);
        if (ticket <= lastOf(subject)) {
            return;
        }
        Book book = book();
        List<Last> recent = new ArrayList<>(book.recent);
        recent.removeIf(last -> last.subject.equals(subject));
        recent.add(new Last(subject, ticket));
        recent.sort(Comparator.comparingLong(Last::ticket));
        long floor = recent.size() > MOST_SUBJECTS ? recent.remove(0).ticket : book.floor;
        draft.put(BOOK, "", new Book(floor, recent));
    }

    private long lastOf(String subject) {
        Book book = book();
        return book.recent.stream()
                .filter(last -> last.subject.equals(subject))
                .mapToLong(Last::ticket)
                .findAny()
                .orElse(book.floor);
    }

    private Book book() {
        return requireNonNullElse(catalog.get(BOOK, ""), new Book(0, List.of()));
    }
}
