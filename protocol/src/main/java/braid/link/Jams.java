package braid.link;

import java.util.function.Consumer;

/**
 * The jams that a process acts on. A link is <em>jammed</em> when data moves on it, but so slowly that an echo is stuck behind it.
 *
 * <p>Going elsewhere is worth one try, for a link whose trouble has begun a {@link Spell}. Queues that form later are a fault's
 * backlog, or follow the work wherever it goes, and moving would only add to them.
 *
 * <p>A way that has narrowed moves no more than before. A node that moves more has filled its links itself, as when a replica catches up.
 */
final class Jams {
    Consumer<Link> listener = link -> {};

    private final Spell spell;
    private long actedInSpell = -1;

    Jams(Spell spell) {
        this.spell = spell;
    }

    /** Returns whether a link has just jammed. The narrow place may be this end, so less evidence will do for the others. */
    boolean hasJustActed() {
        return actedInSpell == spell.number() && spell.isNew();
    }

    void act(Link jammed) {
        actedInSpell = spell.number();
        listener.accept(jammed);
    }
}
