package braid.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class GatheringTest {
    record Leaf(Bytes first, long number, Bytes last) {}

    record Branch(List<Leaf> leaves, Bytes own) {}

    record Tree(Bytes own, List<Branch> branches) {}

    private final Random random = new Random(1);

    @Test
    void thePartsJoinToWhatAPlainWriterWritesAlsoWhereALengthOutgrowsItsRoom() {
        ByteWriter out = ByteWriter.gathering();
        for (int round = 0; round < 200; round++) {
            List<Branch> branches = new ArrayList<>();
            for (int branch = random.nextInt(4); branch > 0; branch--) {
                List<Leaf> leaves = new ArrayList<>();
                for (int leaf = random.nextInt(4); leaf > 0; leaf--) {
                    leaves.add(new Leaf(someBytes(), random.nextLong(), someBytes()));
                }
                branches.add(new Branch(leaves, someBytes()));
            }
            Tree tree = new Tree(someBytes(), branches);
            Bytes expected = Records.encode(Tree.class, tree);

            out.clear();
            Records.write(out, Tree.class, tree);

            assertThat(Bytes.join(out.parts())).isEqualTo(expected);
            assertThat(out.size()).isEqualTo(expected.length());
        }
    }

    @Test
    void largeBytesAreNotCopied() {
        Bytes large = Bytes.of(new byte[50_000]);
        ByteWriter out = ByteWriter.gathering();

        Records.write(out, Leaf.class, new Leaf(large, 1, Bytes.utf8("small")));

        assertThat(out.parts()).hasSize(3).element(1).isSameAs(large);
    }

    private Bytes someBytes() {
        byte[] bytes = new byte[random.nextInt(1 << random.nextInt(23))];
        for (int i = 0; i < bytes.length; i += 61) {
            bytes[i] = (byte) (i ^ bytes.length);
        }
        return Bytes.of(bytes);
    }
}
