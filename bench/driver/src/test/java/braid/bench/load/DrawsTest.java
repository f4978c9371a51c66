package braid.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The generator's shortcuts must leave every draw with the distribution that the workload format states. */
class DrawsTest {
    private static final List<String> STATES = List.of("placed", "picked", "packed", "shipped");
    private static final Pattern FIELDS = Pattern.compile(
            ",\"sku\":\"SKU-(\\d{5})\",\"qty\":([1-9]\\d?),\"cents\":([1-9]\\d+),\"state\":\"(\\w+)\",\"ref\":\"(\\w{24})\"");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void zipfGivesEachRankItsWeight() {
        for (double exponent : new double[] {0, 1e-9, 0.1, 0.7, 0.99, 3}) {
            for (int count : new int[] {1, 2, 3, 200}) {
                Zipf zipf = new Zipf(exponent, count);
                double[] weights = IntStream.rangeClosed(1, count)
                        .mapToDouble(rank -> Math.pow(rank, -exponent))
                        .toArray();
                assertSpread(IntStream.range(0, 400_000).map(i -> zipf.next(random)), weights);
            }
        }
    }

    @Test
    void everyFieldOfAValueIsUniformOverItsRange() {
        String text = new String(new ValueGenerator().body(1_234_567_890_054_321L, 8 << 20, random), US_ASCII);
        List<MatchResult> all = FIELDS.matcher(text).results().toList();

        assertThat(FIELDS.matcher(text).replaceAll(""))
                .startsWith("{\"id\":1234567890054321")
                .hasSizeLessThan(130);
        assertUniform(all, fields -> Integer.parseInt(fields.group(1)) / 1000 - 10, 90);
        assertUniform(all, fields -> Integer.parseInt(fields.group(1)) % 1000, 1000);
        assertUniform(all, fields -> Integer.parseInt(fields.group(2)) - 1, 20);
        assertUniform(all, fields -> Integer.parseInt(fields.group(3)) / 10 - 10, 990);
        assertUniform(all, fields -> STATES.indexOf(fields.group(4)), 4);
        IntStream.range(0, 24)
                .forEach(digit -> assertUniform(
                        all,
                        fields -> "0123456789abcdef".indexOf(fields.group(5).charAt(digit)),
                        16));
    }

    private static void assertUniform(List<MatchResult> all, ToIntFunction<MatchResult> field, int count) {
        assertSpread(
                all.stream().mapToInt(field),
                IntStream.range(0, count).mapToDouble(i -> 1).toArray());
    }

    /** Allows each count to be five standard deviations off. */
    private static void assertSpread(IntStream draws, double[] weights) {
        int[] counts = new int[weights.length];
        draws.forEach(draw -> counts[draw]++);
        double drawsPerWeight =
                Arrays.stream(counts).sum() / Arrays.stream(weights).sum();
        for (int i = 0; i < counts.length; i++) {
            double expected = weights[i] * drawsPerWeight;
            assertThat((double) counts[i]).isCloseTo(expected, within(5 * Math.sqrt(expected) + 2));
        }
    }
}
