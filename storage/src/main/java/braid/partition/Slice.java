package braid.partition;

import braid.model.Piece;
import java.util.List;

/**
 * The answer to a read.
 *
 * @param pieces in stream order: every run that ends after the reader's position, up to {@code through}
 * @param through a stamp of which nothing is left out
 */
public record Slice(List<Piece> pieces, long through) {}
