package io.rangeview.client.stream;

/** The indexes of the first columns of {@code SELECT ... FROM changes(table)}. */
final class ResultColumns {
    static final int OPERATION = 0;
    static final int CURSOR = 1;
    static final int TIME = 2;
    static final int BATCH_ID = 3;
    static final int GENERATION = 4;

    private ResultColumns() {}
}
