package io.rangeview.query.parse;

/** The name of a table, view or user type. {@code keyspace} is the client's if the statement names none. */
public record TableName(String keyspace, String name) {
    @Override
    public String toString() {
        return keyspace + "." + name;
    }
}
