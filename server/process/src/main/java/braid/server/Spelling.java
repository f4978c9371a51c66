package braid.server;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;

/** Guesses what a misspelt name was meant to be. */
public final class Spelling {
    private Spelling() {}

    /** Returns the choice that is nearest to a word, if any is near. Of two as near, one with the same start wins. */
    public static Optional<String> nearest(String word, Collection<String> choices) {
        String lower = word.toLowerCase(Locale.ROOT);
        return choices.stream()
                .filter(choice ->
                        editDistance(lower, choice.toLowerCase(Locale.ROOT)) <= Math.max(2, word.length() / 2))
                .min(Comparator.comparingInt((String choice) -> editDistance(lower, choice.toLowerCase(Locale.ROOT)))
                        .thenComparing(choice -> !choice.regionMatches(0, lower, 0, 1)));
    }

    private static int editDistance(String a, String b) {
        int[] row = new int[b.length() + 1];
        Arrays.setAll(row, j -> j);
        for (int i = 1; i <= a.length(); i++) {
            int diagonal = row[0]++;
            for (int j = 1; j <= b.length(); j++) {
                int replaced = diagonal + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
                diagonal = row[j];
                row[j] = Math.min(replaced, Math.min(row[j], row[j - 1]) + 1);
            }
        }
        return row[b.length()];
    }
}
