package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.Lineage;

/** Two things that differ, and that a reader cannot tell apart. */
final class IndistinctTest extends Story {
    /** Release 0.4.0 did not mark such a cursor. One with a leader epoch can get an error instead. */
    @ExpectedToFail
    void anOldCursorOfTheFirstLayoutSkipsNothingWithoutTheOption() {
        start(3, 2, 20, 1);
        world.await(cluster.operator.admin().resize("changes", 2));
        save(keyIn(0));
        Cursor marked = read(ReadOptions.feed("changes")
                        .streams(0)
                        .firstLayout()
                        .untilNow())
                .get(0)
                .cursor();
        save(100, i -> "key" + i);
        Start old = Start.after(new Cursor(marked.feedIdentity(), 0, marked.position(), Lineage.NONE));
        assertThat(read(ReadOptions.feed("changes").firstLayout().from(old).untilNow()))
                .hasSize(100);

        assertThat(read(ReadOptions.feed("changes").from(old).untilNow()))
                .as(ExpectedToFail.SYMPTOM)
                .hasSize(100);
    }
}
