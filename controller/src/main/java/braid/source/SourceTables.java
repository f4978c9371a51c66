package braid.source;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.OwedRows;
import braid.catalog.ProgressTable;
import braid.catalog.SourcedTable;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.source.SourceNodeProtocol.NoteTables;
import braid.source.SourceNodeProtocol.SpellKey;
import braid.source.SourceNodeProtocol.Spellings;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** On the catalog's leader: records which rows the sources owe their tables, and which tables have their progress. */
public final class SourceTables {
    private static final long PATIENCE_MICROS = 1_000_000;

    private final NodeContext context;
    private final Catalog catalog;

    public SourceTables(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    public void serve(Editor editor) {
        editor.serve(NoteTables.class, note -> editor.edit(draft -> note(draft, note)));
    }

    /**
     * Returns a key, and each other one that a source gives the same row. A key that is typed by hand easily has other spaces or quotes.
     * {@code BUSY} while such a source is between two nodes.
     */
    public CompletableFuture<List<Bytes>> spellingsOf(Feed table, Bytes key) {
        return Futures.all(writersOf(table)
                        .map(source -> spell(source, table, key))
                        .toList())
                .thenApply(all -> Stream.concat(Stream.of(key), all.stream().flatMap(each -> each.keys().stream()))
                        .distinct()
                        .toList());
    }

    public boolean mayWriteTo(Feed table) {
        return writersOf(table).findAny().isPresent();
    }

    /** Has the table's sources read a row again, if they still have it. */
    public void oweRow(Draft draft, Feed table, Bytes key) {
        writersOf(table).forEach(source -> owe(draft, table.id(), source, key));
    }

    static boolean areNoted(Catalog catalog) {
        return AdoptedVersion.in(catalog) >= 9;
    }

    static void removeSource(Draft draft, Catalog catalog, Source source) {
        draft.remove(Source.KIND, source.name());
        catalog.all(OwedRows.KIND, "").stream()
                .filter(rows -> rows.source().equals(source.name()))
                .forEach(rows -> abandon(draft, catalog, rows));
    }

    private static void abandon(Draft draft, Catalog catalog, OwedRows rows) {
        draft.remove(OwedRows.KIND, rows.name());
        if (!rows.isOfOneRow() && catalog.feed(rows.table()) != null) {
            OwedRows abandoned = OwedRows.abandoned(rows.table(), rows.source());
            draft.put(OwedRows.KIND, abandoned.name(), abandoned);
        }
    }

    private CompletableFuture<Spellings> spell(Source source, Feed table, Bytes key) {
        SpellKey ask = new SpellKey(
                source.name(), source.revision(), table.name(), key, SourcedTable.isMarked(table.id(), catalog));
        return Futures.within(
                        context.loop(),
                        PATIENCE_MICROS,
                        context.peers().call(source.node(), ask).thenApply(List::of),
                        List.<Spellings>of())
                .thenApply(answer -> answer.stream()
                        .findAny()
                        .orElseThrow(() -> new BraidException(
                                ErrorCode.BUSY, "Source '" + source.name() + "' is starting.", 100)));
    }

    /** Returns the sources that may have rows in a table. The names of such tables have a schema's too. */
    private Stream<Source> writersOf(Feed table) {
        return !areNoted(catalog) || !Keeping.of(catalog, table.id()).latest()
                ? Stream.empty()
                : Source.allIn(catalog).stream().filter(source -> {
                    String prefix = source.spec().tableNamed("");
                    return source.wish() != Source.Wish.DROP
                            && table.name().startsWith(prefix)
                            && table.name().indexOf('.', prefix.length()) >= 0;
                });
    }

    private void note(Draft draft, NoteTables note) {
        Source source = Source.named(note.name(), catalog);
        if (source.revision() != note.revision()) {
            throw new BraidException(ErrorCode.FENCED, "The source has been changed or moved.");
        }
        note.notes().progress().stream()
                .filter(table -> catalog.feed(table) != null && catalog.get(ProgressTable.KIND, table) == null)
                .forEach(table -> draft.put(ProgressTable.KIND, table, new ProgressTable(table)));
        Stream.concat(note.notes().followed().stream(), note.notes().unfilled().stream())
                .filter(table -> catalog.feed(table) != null && !SourcedTable.isMarked(table, catalog))
                .forEach(table -> draft.put(SourcedTable.KIND, table, new SourcedTable(table)));
        note.notes().delivered().stream()
                .filter(rows -> rows.equals(catalog.get(OwedRows.KIND, rows.name())))
                .flatMap(rows -> rows.isOfOneRow() ? rows.ofAllSources(catalog).stream() : Stream.of(rows))
                .forEach(rows -> draft.remove(OwedRows.KIND, rows.name()));
        note.notes().missing().stream()
                .filter(row -> row.equals(catalog.get(OwedRows.KIND, row.name())))
                .filter(row -> row.ofAllSources(catalog).size() > 1 || !SourcedTable.isMarked(row.table(), catalog))
                .forEach(row -> draft.remove(OwedRows.KIND, row.name()));
        note.notes().excluded().stream()
                .flatMap(table -> catalog.all(OwedRows.KIND, table + "/").stream())
                .filter(rows -> rows.source().equals(source.name()) && !rows.isOfOneRow())
                .forEach(rows -> abandon(draft, catalog, rows));
        note.notes().unfilled().stream()
                .map(OwedRows::nameOfAbandoned)
                .filter(name -> catalog.get(OwedRows.KIND, name) != null)
                .forEach(name -> draft.remove(OwedRows.KIND, name));
        // A source that has yet to be repaired may have lost rows in the same tables.
        Source.allIn(catalog).stream()
                .filter(each -> each.equals(source)
                        || (each.spec().into().equals(source.spec().into())
                                && each.beginning().precedesLossIn(catalog)))
                .forEach(each -> note.notes().unfilled().forEach(table -> owe(draft, table, each, Bytes.EMPTY)));
    }

    private void owe(Draft draft, int table, Source source, Bytes key) {
        OwedRows rows =
                new OwedRows(table, source.name(), key, context.loop().random().nextLong());
        draft.put(OwedRows.KIND, rows.name(), rows);
    }
}
