package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.edit.PendingDelete.Remainder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes what a restore must still delete for the range deletes that its cut has begun. A delete would also remove the values that were
 * written after it, so the result excludes each row whose restored version follows the step that passed it.
 */
final class ReplayedDeletes {
    /** Those of the range at the current entry. */
    private final List<Remainder> currentRemainders;

    /** Those that the restore applies. */
    private final List<Remainder> cutRemainders;

    /** @param encodedRemainders those of the backup */
    ReplayedDeletes(byte[] encodedRemainders) {
        currentRemainders = new ArrayList<>(new ByteReader(encodedRemainders).readList(Remainder::readFrom));
        cutRemainders = new ArrayList<>(currentRemainders);
    }

    void addPrefixStep(ArchivedChange.DeleteStep step) {
        applyStep(step, currentRemainders);
        applyStep(step, cutRemainders);
    }

    /** Takes each step after the cut's prefix. */
    void addLaterStep(ArchivedChange.DeleteStep step, boolean isInCut) {
        applyStep(step, currentRemainders);
        if (isInCut && step.oldRemainders().isEmpty()) {
            cutRemainders.addAll(step.newRemainders());
        }
    }

    /** Takes each row that the cut stores after its prefix. */
    void addLaterRow(byte[] key) {
        List<Remainder> coveringRemainders = listCoveringRemainders(cutRemainders, key);
        if (coveringRemainders.isEmpty()) {
            return;
        }
        var rowKeys = new KeyRange(key, KeyRange.getSuccessor(key));
        cutRemainders.removeIf(remainder -> remainder.keys().contains(key));
        for (Remainder remainder : coveringRemainders) {
            Stream.of(remainder.keys().withEnd(key), remainder.keys().withStart(rowKeys.end()))
                    .filter(keys -> !keys.isEmpty())
                    .forEach(keys -> cutRemainders.add(new Remainder(keys, remainder.order())));
        }
        listCoveringRemainders(currentRemainders, key)
                .forEach(remainder -> cutRemainders.add(new Remainder(rowKeys, remainder.order())));
    }

    byte[] encodeRemainders() {
        return new ByteWriter().writeList(cutRemainders, Remainder::writeTo).toByteArray();
    }

    private static List<Remainder> listCoveringRemainders(List<Remainder> remainders, byte[] key) {
        return remainders.stream()
                .filter(remainder -> remainder.keys().contains(key))
                .toList();
    }

    private static void applyStep(ArchivedChange.DeleteStep step, List<Remainder> remainders) {
        step.oldRemainders().forEach(remainder -> remainders.remove(getIndex(remainders, remainder.toBytes())));
        remainders.addAll(step.newRemainders());
    }

    private static int getIndex(List<Remainder> remainders, byte[] encodedRemainder) {
        for (int index = 0; index < remainders.size(); index++) {
            if (Arrays.equals(remainders.get(index).toBytes(), encodedRemainder)) {
                return index;
            }
        }
        throw BackupException.createInvalid("the archive is damaged: a step of a range delete has no predecessor");
    }
}
