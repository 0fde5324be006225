package io.rangeview.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Counts error messages that differ only in their numbers, so that the progress log can name causes. Thread-safe. */
public final class ErrorMessages {
    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
    private static final int MAX_GROUP_COUNT = 100;
    private static final int MAX_REPORTED_GROUP_COUNT = 3;

    private record Group(long count, String lastMessage) {}

    private final Map<String, Group> groupsByTemplate = new ConcurrentHashMap<>();

    void recordMessage(String message) {
        String template = NUMBER.matcher(message).replaceAll("");
        if (groupsByTemplate.size() < MAX_GROUP_COUNT || groupsByTemplate.containsKey(template)) {
            groupsByTemplate.compute(template, (_, group) -> new Group(group == null ? 1 : group.count() + 1, message));
        }
    }

    /** Returns one line for each of the largest groups since the previous call: its count and its last message. */
    public synchronized List<String> takeMostFrequent() {
        List<Group> groups = new ArrayList<>();
        for (String template : List.copyOf(groupsByTemplate.keySet())) {
            groups.add(Objects.requireNonNull(groupsByTemplate.remove(template)));
        }
        return groups.stream()
                .sorted(Comparator.comparingLong(Group::count).reversed())
                .limit(MAX_REPORTED_GROUP_COUNT)
                .map(group -> String.format(
                        Locale.ROOT,
                        "%,d x %s",
                        group.count(),
                        CONTROL_CHARACTER.matcher(group.lastMessage()).replaceAll(" ")))
                .toList();
    }
}
