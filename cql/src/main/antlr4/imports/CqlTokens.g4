// The tokens. A keyword that can also be a name is listed in the rule `identifier` of Cql.g4.
lexer grammar CqlTokens;

ADD : 'add' ;
AGGREGATE : 'aggregate' ;
AGGREGATES : 'aggregates' ;
ALL : 'all' ;
ALLOW : 'allow' ;
ALTER : 'alter' ;
AND : 'and' ;
APPLY : 'apply' ;
AS : 'as' ;
ASC : 'asc' ;
BATCH : 'batch' ;
BEGIN : 'begin' ;
BY : 'by' ;
CHUNK : 'chunk' ;
CLUSTER : 'cluster' ;
CLUSTERING : 'clustering' ;
COMPACT : 'compact' ;
CONTAINS : 'contains' ;
COUNTER : 'counter' ;
CREATE : 'create' ;
CUSTOM : 'custom' ;
DEFAULT : 'default' ;
DELETE : 'delete' ;
DESC : 'desc' ;
DESCRIBE : 'describe' ;
DISTINCT : 'distinct' ;
DROP : 'drop' ;
EXISTS : 'exists' ;
FILTERING : 'filtering' ;
FROM : 'from' ;
FULL : 'full' ;
FUNCTION : 'function' ;
FUNCTIONS : 'functions' ;
GRANT : 'grant' ;
GROUP : 'group' ;
IF : 'if' ;
IN : 'in' ;
INDEX : 'index' ;
INFINITY : 'infinity' ;
INSERT : 'insert' ;
INTERNALS : 'internals' ;
INTO : 'into' ;
IS : 'is' ;
JSON : 'json' ;
KEY : 'key' ;
KEYSPACE : 'keyspace' ;
KEYSPACES : 'keyspaces' ;
LIKE : 'like' ;
LIMIT : 'limit' ;
LIST : 'list' ;
MATERIALIZED : 'materialized' ;
MERGE : 'merge' ;
MODIFY : 'modify' ;
NAN : 'nan' ;
NORECURSIVE : 'norecursive' ;
NOT : 'not' ;
NULL : 'null' ;
OF : 'of' ;
ON : 'on' ;
ONLY : 'only' ;
OR : 'or' ;
ORDER : 'order' ;
PARTITION : 'partition' ;
PER : 'per' ;
PERMISSIONS : 'permission' 's'? ;
PRIMARY : 'primary' ;
READTIME : 'readtime' ;
RENAME : 'rename' ;
REPLACE : 'replace' ;
REVOKE : 'revoke' ;
ROLE : 'role' ;
ROLES : 'roles' ;
SCHEMA : 'schema' ;
SELECT : 'select' ;
SET : 'set' ;
STATIC : 'static' ;
STORAGE : 'storage' ;
SWAP : 'swap' ;
TABLE : 'table' | 'columnfamily' ;
TABLES : 'tables' | 'columnfamilies' ;
TIMESTAMP : 'timestamp' ;
TO : 'to' ;
TOKEN : 'token' ;
TRIGGER : 'trigger' ;
TRUNCATE : 'truncate' ;
TTL : 'ttl' ;
TYPE : 'type' ;
TYPES : 'types' ;
UNLOGGED : 'unlogged' ;
UNSET : 'unset' ;
UPDATE : 'update' ;
USE : 'use' ;
USER : 'user' ;
USERS : 'users' ;
USING : 'using' ;
VALUES : 'values' ;
VIEW : 'view' ;
WHERE : 'where' ;
WITH : 'with' ;

BOOLEAN : 'true' | 'false' ;
STRING : '\'' (~'\'' | '\'\'')* '\'' | '$$' .*? '$$' ;
INTEGER : '-'? DIGIT+ ;
// Without this token, the slice [1..2] would start with the float "1.".
INTEGER_AND_DOTS : INTEGER '..' ;
FLOAT : INTEGER ('.' DIGIT*)? ('e' [+-]? DIGIT+)? ;
HEX : '0x' HEX_DIGIT* ;
UUID : HEX_GROUP HEX_GROUP '-' HEX_GROUP '-' HEX_GROUP '-' HEX_GROUP '-' HEX_GROUP HEX_GROUP HEX_GROUP ;
DURATION
    : '-'? (DIGIT+ ('y' | 'mo' | 'w' | 'd' | 'h' | 'm' | 's' | 'ms' | 'us' | MICRO_SIGN 's' | 'ns'))+
    | '-'? 'p' DIGIT DIGIT DIGIT DIGIT '-' DIGIT DIGIT '-' DIGIT DIGIT 't' DIGIT DIGIT ':' DIGIT DIGIT ':' DIGIT DIGIT
    ;
IDENTIFIER : [a-z] [a-z0-9_]* ;
QUOTED_IDENTIFIER : '"' (~'"' | '""')+ '"' ;

WHITESPACE : [ \t\r\n]+ -> skip ;
LINE_COMMENT : ('--' | '//') ~[\r\n]* -> skip ;
BLOCK_COMMENT : '/*' .*? '*/' -> skip ;

// Lexing ends at the first of these, so that no unterminated string or comment is scanned twice.
INVALID_INPUT : '/*' | . ;

fragment MICRO_SIGN : '\u001F' ; // See StatementCharStream.
fragment DIGIT : [0-9] ;
fragment HEX_DIGIT : [0-9a-f] ;
fragment HEX_GROUP : HEX_DIGIT HEX_DIGIT HEX_DIGIT HEX_DIGIT ;
