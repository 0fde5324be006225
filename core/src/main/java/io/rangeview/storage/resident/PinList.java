package io.rangeview.storage.resident;

import io.rangeview.storage.resident.StoreState.Pin;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;

/**
 * An immutable list of pins that ascend by epoch. Thousands may be retained while most snapshots are closed at once, so its versions share
 * the array of the older pins, and copy only the newest ones.
 */
final class PinList extends AbstractList<Pin> implements RandomAccess {
    private static final int MAX_NEW_PIN_COUNT = 64;

    private final Pin[] oldPins;
    private final Pin[] newPins;

    private PinList(Pin[] oldPins, Pin[] newPins) {
        this.oldPins = oldPins;
        this.newPins = newPins;
    }

    static PinList createEmpty() {
        return new PinList(new Pin[0], new Pin[0]);
    }

    @Override
    public Pin get(int index) {
        return index < oldPins.length ? oldPins[index] : newPins[index - oldPins.length];
    }

    @Override
    public int size() {
        return oldPins.length + newPins.length;
    }

    /** Returns the index of the first pin that sees {@code versionEpoch}, or the size. */
    int findFirstPin(long versionEpoch) {
        int lowIndex = 0;
        int highIndex = size();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (get(index).epoch() < versionEpoch) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return lowIndex;
    }

    /** {@code pin} has the highest epoch. */
    PinList withPin(Pin pin) {
        int movedCount = newPins.length < MAX_NEW_PIN_COUNT ? 0 : MAX_NEW_PIN_COUNT / 2;
        Pin[] allOldPins = movedCount == 0 ? oldPins : Arrays.copyOf(oldPins, oldPins.length + movedCount);
        System.arraycopy(newPins, 0, allOldPins, oldPins.length, movedCount);
        Pin[] allNewPins = Arrays.copyOfRange(newPins, movedCount, newPins.length + 1);
        allNewPins[allNewPins.length - 1] = pin;
        return new PinList(allOldPins, allNewPins);
    }

    /** The list must have {@code pin}. */
    PinList withoutPin(Pin pin) {
        int index = findFirstPin(pin.epoch());
        return index < oldPins.length
                ? new PinList(removeElement(oldPins, index), newPins)
                : new PinList(oldPins, removeElement(newPins, index - oldPins.length));
    }

    private static Pin[] removeElement(Pin[] pins, int index) {
        Pin[] result = Arrays.copyOf(pins, pins.length - 1);
        System.arraycopy(pins, index + 1, result, index, result.length - index);
        return result;
    }
}
