package braid.runner;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The folder in which the JVMs of one module claim test classes, and leave each one's output and result. */
record Board(Path folder) {
    /** The counts are of test cases. A class whose setup fails counts as one that failed. */
    record Result(long passed, long skipped, long failed, long millis) {
        static final Result NONE = new Result(0, 0, 0, 0);

        Result plus(Result other) {
            return new Result(
                    passed + other.passed, skipped + other.skipped, failed + other.failed, millis + other.millis);
        }
    }

    Path log(String testClass) {
        return folder.resolve(testClass + ".log");
    }

    /** Returns whether the caller is the one that runs this class. */
    boolean claim(String testClass) throws IOException {
        try {
            Files.createFile(log(testClass));
            return true;
        } catch (FileAlreadyExistsException taken) {
            return false;
        }
    }

    boolean isClaimed(String testClass) {
        return Files.exists(log(testClass));
    }

    void post(String testClass, Result result) throws IOException {
        Path draft = folder.resolve(testClass + ".draft");
        Files.writeString(draft, result.passed + " " + result.skipped + " " + result.failed + " " + result.millis);
        Files.move(draft, resultFile(testClass), ATOMIC_MOVE);
    }

    Optional<Result> result(String testClass) throws IOException {
        if (!Files.exists(resultFile(testClass))) {
            return Optional.empty();
        }
        String[] numbers = Files.readString(resultFile(testClass)).split(" ", -1);
        return Optional.of(new Result(
                Long.parseLong(numbers[0]),
                Long.parseLong(numbers[1]),
                Long.parseLong(numbers[2]),
                Long.parseLong(numbers[3])));
    }

    private Path resultFile(String testClass) {
        return folder.resolve(testClass + ".result");
    }
}
