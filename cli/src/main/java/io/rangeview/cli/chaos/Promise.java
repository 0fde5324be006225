package io.rangeview.cli.chaos;

/** What a run checks. */
enum Promise {
    P1("no acknowledged write is lost", "acknowledged writes, base reads"),
    P2("a view read is at most 10 s old, or refused", "view reads, scanned view rows"),
    P3("after a repair, views equal the base table", "repairs, scanned view rows"),
    P4("rebuild and repair write no older value", "view reads during both"),
    P5("an incomplete range never answers", "view reads during builds and restores"),
    P6("a dead node's share returns; views stay available", "restores, view reads meanwhile"),
    STREAM("the change stream rebuilds the table", "with --change-stream: all changes, all rows"),
    RECOVERY("the cluster heals without an operator", "recoveries, damaged disks");

    private final String statement;
    private final String checkedItems;

    Promise(String statement, String checkedItems) {
        this.statement = statement;
        this.checkedItems = checkedItems;
    }

    String getStatement() {
        return statement;
    }

    String getCheckedItems() {
        return checkedItems;
    }
}
