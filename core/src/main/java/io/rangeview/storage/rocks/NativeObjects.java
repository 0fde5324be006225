package io.rangeview.storage.rocks;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;

/** Closes native option objects, in the reverse order of their registration. */
final class NativeObjects implements AutoCloseable {
    private final List<AbstractNativeReference> objects = new ArrayList<>();

    <T extends AbstractNativeReference> T register(T object) {
        objects.add(object);
        return object;
    }

    @Override
    public void close() {
        objects.reversed().forEach(AbstractNativeReference::close);
    }
}
