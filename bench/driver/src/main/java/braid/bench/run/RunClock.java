package braid.bench.run;

import braid.bench.crew.Crew;
import braid.bench.load.Schedule;
import java.util.concurrent.locks.LockSupport;

/** The workload's time: microseconds from the start of measurement, the same in every generator. */
record RunClock(Crew crew, long zero) {
    long now() {
        return crew.nowMicros() - zero;
    }

    double seconds() {
        return now() / 1e6;
    }

    void sleepUntilSecond(double seconds) throws InterruptedException {
        sleepUntil(Schedule.micros(seconds));
    }

    void sleepUntil(long micros) throws InterruptedException {
        while (!Thread.interrupted()) {
            long left = micros - now();
            if (left <= 0) {
                return;
            }
            LockSupport.parkNanos(left * 1000);
        }
        throw new InterruptedException();
    }
}
