// SELECT and DESCRIBE.
parser grammar CqlRead;

select
    : SELECT JSON_MODIFIER? DISTINCT_MODIFIER? ('*' | selector (',' selector)*)
      FROM (tableName | tableFunction=identifier '(' tableName ')') where?
      (GROUP BY groupBy=expressions)?
      (ORDER BY ordering (',' ordering)*)?
      (PER PARTITION LIMIT partitionLimit=operand)?
      (LIMIT limit=operand)?
      (ALLOW FILTERING)?
    ;
selector : expression (AS identifier)? ;
ordering : identifier (ASC | DESC)? ;

describe : (DESCRIBE | DESC) describeTarget (WITH INTERNALS)? ;
describeTarget
    : (CLUSTER | FULL? SCHEMA | KEYSPACES | TABLES | TYPES | FUNCTIONS | AGGREGATES)
    | ONLY? KEYSPACE keyspace=identifier?
    | (TABLE | MATERIALIZED VIEW | TYPE | INDEX | FUNCTION | AGGREGATE)? tableName
    ;
