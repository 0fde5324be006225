package io.rangeview.cli.command;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of {@code --part I/N}: one of {@code count} equal intervals of the token space, numbered from 1. */
public record TablePart(int number, int count) {
    public static final TablePart WHOLE = new TablePart(1, 1);

    private static final Pattern FRACTION = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

    public TablePart {
        if (number < 1 || number > count) {
            throw new IllegalArgumentException("expected I/N with I from 1 to N, got '" + number + "/" + count + "'");
        }
    }

    public static TablePart parsePart(String text) {
        Matcher matcher = FRACTION.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected I/N, such as 3/16, got '" + text + "'");
        }
        return new TablePart(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    /**
     * Divides this part into {@code splitCount} splits. Split i has the tokens above boundary i, up to boundary i + 1. No
     * key has the minimum token.
     */
    public long getBoundary(int splitIndex, int splitCount) {
        BigInteger offset = BigInteger.valueOf((number - 1L) * splitCount + splitIndex)
                .shiftLeft(Long.SIZE)
                .divide(BigInteger.valueOf((long) count * splitCount));
        return offset.bitLength() > Long.SIZE ? Long.MAX_VALUE : Long.MIN_VALUE + offset.longValue();
    }
}
