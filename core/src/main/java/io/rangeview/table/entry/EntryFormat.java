package io.rangeview.table.entry;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;

/**
 * Selects the rules by which a command is applied. An entry keeps the outcome that it had in the release that
 * proposed it, because one replica may have applied it before an upgrade, and another applies it afterwards.
 *
 * <p>The ordinal is stored in the upper three bits of the command's first byte, and the tag in the others.
 */
public enum EntryFormat {
    /** Also the formats 1 and 2: all entries up to release 0.2.0. */
    FORMAT_3,
    /** Release 0.3.0. */
    FORMAT_4,
    FORMAT_5,
    /** Release 0.4.0. As format 5, with increments of counters. */
    FORMAT_6,
    /** Release 0.5.0. */
    FORMAT_7,
    /** Release 0.6.0. */
    FORMAT_8;

    /** The latest format. A leader replaces it with that of the active feature version. */
    public static final EntryFormat CURRENT = FORMAT_8;

    private static final int TAG_BIT_COUNT = 5;

    /** Returns the format of the command that {@code payload} encodes. */
    public static EntryFormat readFormat(byte[] payload) {
        int ordinal = new ByteReader(payload).readByte() >>> TAG_BIT_COUNT;
        return switch (ordinal) {
            case 0 -> FORMAT_3;
            case 1 -> FORMAT_4;
            case 2 -> FORMAT_5;
            case 3 -> FORMAT_6;
            case 4 -> FORMAT_7;
            case 5 -> FORMAT_8;
            default -> throw new DecodingException("unknown entry format ordinal " + ordinal);
        };
    }

    /** Returns the format that leaders propose while {@code featureVersion} is active. */
    public static EntryFormat getForFeatureVersion(int featureVersion) {
        return switch (featureVersion) {
            case 5 -> FORMAT_5;
            case 6 -> FORMAT_6;
            case 7 -> FORMAT_7;
            case 8 -> FORMAT_8;
            default -> throw new IllegalArgumentException("no entry format for featureVersion " + featureVersion);
        };
    }

    /** Overwrites the format of {@code command}, whose fields must have the same encoding in this format. */
    public void writeFormat(byte[] command) {
        command[0] = (byte) encodeTag(decodeTag(command[0]));
    }

    public boolean isAtLeast(EntryFormat other) {
        return compareTo(other) >= 0;
    }

    /** Returns the first byte of a command of this format. */
    @SuppressWarnings("EnumOrdinal")
    public int encodeTag(int tag) {
        return (ordinal() << TAG_BIT_COUNT) | tag;
    }

    public static int decodeTag(int firstByte) {
        return firstByte & ((1 << TAG_BIT_COUNT) - 1);
    }
}
