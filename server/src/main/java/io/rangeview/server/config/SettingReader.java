package io.rangeview.server.config;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads typed values from a map of settings, and finds the keys that nothing has read. */
final class SettingReader {
    private final Map<String, ?> settings;
    private final Set<String> knownKeys = new TreeSet<>();

    SettingReader(Map<String, ?> settings) {
        this.settings = settings;
    }

    String readString(String key, String defaultValue) {
        return hasKey(key) ? convertScalar(key, settings.get(key)) : defaultValue;
    }

    List<String> readStringList(String key) {
        if (!hasKey(key)) {
            return List.of();
        }
        if (!(settings.get(key) instanceof List<?> elements)) {
            throw new ConfigurationException(key + " must be a list, got '" + settings.get(key) + "'");
        }
        return elements.stream().map(element -> convertScalar(key, element)).toList();
    }

    boolean readBoolean(String key, boolean defaultValue) {
        String text = readString(key, String.valueOf(defaultValue));
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> throw new ConfigurationException(key + " must be true or false, got '" + text + "'");
        };
    }

    int readInt(String key, int defaultValue, int minValue, int maxValue) {
        return parseInt(key, readString(key, String.valueOf(defaultValue)), minValue, maxValue);
    }

    long readByteCount(String key, long defaultValue) {
        return hasKey(key) ? Units.parseByteCount(key, readString(key, "")) : defaultValue;
    }

    Duration readDuration(String key, Duration defaultValue) {
        return hasKey(key) ? Units.parseDuration(key, readString(key, "")) : defaultValue;
    }

    Duration readPositiveDuration(String key, Duration defaultValue) {
        Duration duration = readDuration(key, defaultValue);
        if (duration.isZero()) {
            throw new ConfigurationException(key + " must be positive, got 0");
        }
        return duration;
    }

    void rejectUnknownKeys() {
        for (String key : settings.keySet()) {
            if (!knownKeys.contains(key)) {
                throw new ConfigurationException(
                        "unknown key '" + key + "'; the keys are " + String.join(", ", knownKeys));
            }
        }
    }

    static int parseInt(String name, String text, int minValue, int maxValue) {
        if (text.matches("\\d{1,9}")) {
            int value = Integer.parseInt(text);
            if (value >= minValue && value <= maxValue) {
                return value;
            }
        }
        throw new ConfigurationException(
                name + " must be an integer from " + minValue + " to " + maxValue + ", got '" + text + "'");
    }

    /** Also marks {@code key} as known. */
    private boolean hasKey(String key) {
        knownKeys.add(key);
        return settings.containsKey(key);
    }

    private static String convertScalar(String key, @Nullable Object value) {
        if (value == null
                || value instanceof List
                || value instanceof Map
                || value.toString().isBlank()) {
            throw new ConfigurationException(key + " must be a single non-empty value, got '" + value + "'");
        }
        return value.toString();
    }
}
