package io.rangeview.cli.value;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Finds the column or field that a file names. An exact match wins. Otherwise letter case, spaces and punctuation are
 * ignored, so {@code Driver ID} and {@code driverId} both name {@code driver_id}.
 */
public final class NameMatcher {
    private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");

    private final List<String> names;

    public NameMatcher(List<CqlIdentifier> identifiers) {
        this.names = identifiers.stream().map(CqlIdentifier::asInternal).toList();
    }

    /** Returns -1 if no name matches, or several match equally. */
    public int findIndex(String name) {
        int exactIndex = names.indexOf(name);
        if (exactIndex < 0 && name.length() > 2 && name.startsWith("\"") && name.endsWith("\"")) {
            exactIndex = names.indexOf(name.substring(1, name.length() - 1)); // As SELECT JSON writes it.
        }
        if (exactIndex >= 0) {
            return exactIndex;
        }
        String normalizedName = normalizeName(name);
        List<String> normalizedNames =
                names.stream().map(NameMatcher::normalizeName).toList();
        int index = normalizedNames.indexOf(normalizedName);
        return !normalizedName.isEmpty() && index == normalizedNames.lastIndexOf(normalizedName) ? index : -1;
    }

    /** Returns {@code name} in lower case, with only its letters and digits. */
    public static String normalizeName(String name) {
        String composedName = Normalizer.normalize(name, Normalizer.Form.NFC);
        return IGNORED_CHARACTERS.matcher(composedName).replaceAll("").toLowerCase(Locale.ROOT);
    }
}
