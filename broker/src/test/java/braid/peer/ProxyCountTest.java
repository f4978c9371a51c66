package braid.peer;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol.Load;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProxyCountTest {
    @Test
    void itRisesAtOnceAndFallsOnlyAfterALongLullToWhatTheClustersSizeAsks() {
        ProxyCount count = new ProxyCount(2);
        int proxies = count.next(3, priced(5_000_000), 96);
        assertThat(proxies).isEqualTo(20);
        assertThat(count.next(proxies, priced(0), 96)).isEqualTo(20);
        for (int second = 0; second < 30; second++) {
            proxies = count.next(proxies, priced(0), 96);
        }
        assertThat(proxies).isEqualTo(6);
    }

    @Test
    void aProxyOfOneCoreIsGivenAQuarterOfTheLoadOfOneWithTwo() {
        assertThat(new ProxyCount(2).next(3, priced(1_250_000), 48)).isEqualTo(5);
        assertThat(new ProxyCount(1).next(3, priced(1_250_000), 48)).isEqualTo(20);
    }

    @Test
    void aLoadThatWaversByATenthDoesNotMoveTheWriters() {
        Random random = new Random(1);
        for (int run = 0; run < 1_000; run++) {
            ProxyCount count = new ProxyCount(2);
            double load = 5_000_000 * random.nextDouble();
            int proxies = 3;
            Set<Integer> falls = new HashSet<>();
            for (int second = 0; second < 200; second++) {
                int next = count.next(proxies, priced((long) (load * (1 + random.nextDouble() / 10))), 3);
                if (next < proxies && second > 60) {
                    falls.add(second);
                }
                proxies = next;
            }
            assertThat(falls).as("run %d", run).hasSizeLessThanOrEqualTo(1);
        }
    }

    @Test
    void proxiesThatAreFullerThanTheLeadersBecomeUpToThreeTimesAsMany() {
        assertThat(settled(new ProxyCount(2), 55, 30)).isEqualTo(6);
        assertThat(settled(new ProxyCount(2), 90, 95)).isEqualTo(6);
        assertThat(settled(new ProxyCount(2), 90, 30)).isEqualTo(18);
    }

    @Test
    void thoseStayUntilTheyHaveLongHadMuchRoom() {
        ProxyCount count = new ProxyCount(2);
        settled(count, 90, 30);

        assertThat(settled(count, 50, 30)).isEqualTo(18);
        assertThat(count.next(18, priced(0).withPercents(20, 30), 96)).isEqualTo(18);
        assertThat(settled(count, 20, 30)).isEqualTo(6);
    }

    private static int settled(ProxyCount count, int proxyPercent, int leaderPercent) {
        int proxies = 6;
        for (int second = 0; second < 100; second++) {
            proxies = count.next(proxies, priced(0).withPercents(proxyPercent, leaderPercent), 96);
        }
        return proxies;
    }

    private static Load priced(long micros) {
        return new Load(0, micros, 0, 0);
    }
}
