package io.rangeview.bench.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The seeded decisions of one scenario. */
final class Choices {
    private final SplittableRandom random;

    Choices(long seed) {
        this.random = new SplittableRandom(seed);
    }

    /** Returns a number from {@code minimum} to {@code maximum}, both inclusive. */
    int pickNumber(int minimum, int maximum) {
        return random.nextInt(minimum, maximum + 1);
    }

    boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    String pickText(String... texts) {
        return texts[random.nextInt(texts.length)];
    }

    /** Returns each of {@code elements} with the given probability, in their order. */
    <T> List<T> pickSubset(List<T> elements, int percent) {
        return elements.stream().filter(_ -> isChosen(percent)).collect(Collectors.toCollection(ArrayList::new));
    }

    <T> List<T> shuffleElements(List<T> elements) {
        List<T> shuffledElements = new ArrayList<>(elements);
        Collections.shuffle(shuffledElements, random);
        return shuffledElements;
    }

    <T> List<T> generateList(int minimumSize, int maximumSize, Supplier<T> generator) {
        return Stream.generate(generator)
                .limit(pickNumber(minimumSize, maximumSize))
                .toList();
    }
}
