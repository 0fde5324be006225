/*
 * The CQL that Rangeview executes, and enough of the rest to refuse it by name.
 *
 * Every parser decision needs at most six tokens of lookahead. That keeps parsing linear and ANTLR's shared prediction
 * cache bounded, whatever clients send. The lexer sees each non-ASCII character as U+007F; see StatementCharStream.
 */
grammar Cql;

options { caseInsensitive = true; }

root
    : statement ';'? EOF
    | unsupportedPrefix
    ;

statement
    : select | insert | update | delete | use | truncate
    | createKeyspace | dropKeyspace | createTable | createView | alterView | dropTable
    | createRole | alterRole | dropRole | changeGrant | listRoles
    ;

// The parser stops after these tokens.
unsupportedPrefix
    : BEGIN                                                     # batchPrefix
    | SELECT (JSON | DISTINCT) ('*' FROM | identifier | TOKEN)  # selectModifierPrefix
    | ALTER (TABLE | KEYSPACE)                                  # alterPrefix
    | (CREATE | DROP) CUSTOM? INDEX                             # indexPrefix
    | (CREATE (OR REPLACE)? | DROP) (FUNCTION | AGGREGATE)      # functionPrefix
    | (CREATE | ALTER | DROP) (TYPE | TRIGGER | USER)           # objectPrefix
    | (DESCRIBE | DESC)                                         # describePrefix
    | LIST (ALL | PERMISSIONS | SELECT | MODIFY | USERS)        # listPrefix
    ;

// Reads and writes

select
    : SELECT ('*' | selector (',' selector)*) FROM tableName where?
      (GROUP BY expressions)?
      (ORDER BY ordering (',' ordering)*)?
      (PER PARTITION LIMIT partitionLimit=operand)?
      (LIMIT limit=operand)?
      (ALLOW FILTERING)?
    ;
selector : expression (AS identifier)? ;
ordering : identifier (ASC | DESC)? ;

insert
    : INSERT INTO tableName
      ('(' identifiers ')' VALUES '(' expressions ')' | JSON (STRING | marker) (identifier (NULL | identifier))?)
      condition? using?
    ;
update : UPDATE tableName using? SET assignment (',' assignment)* where condition? ;
delete : DELETE (columnReference (',' columnReference)*)? FROM tableName using? where condition? ;

assignment
    : columnReference (
        '=' identifier INTEGER  // "count = count -1": the lexer attaches the minus sign to the number
      | '=' value=expression
      | ('+=' | '-=') expression
      )
    ;
using : USING usingOption (AND usingOption)* ;
usingOption : (TIMESTAMP | TTL) (constant | marker) ;
condition : IF (NOT? EXISTS | relation (AND relation)*) ;

where : WHERE relation (AND relation)* ;
relation
    : columnReference (operator expression | IS NOT NULL | (CONTAINS KEY? | LIKE) (constant | marker))
    | TOKEN? '(' identifiers ')' operator expression
    | '(' relation ')'
    ;
operator : '=' | '!=' | '<' | '<=' | '>' | '>=' | IN ;

expressions : expression (',' expression)* ;
expression : operand (('+' | '-' | '*' | '/' | '%') operand)* ;
operand
    : constant                                                  # constantOperand
    | marker                                                    # markerOperand
    | '(' identifier ')' (constant | marker)                    # typeHintOperand
    | '(' expressions? ')'                                      # tupleOperand
    | ('[' expressions? ']' | '{' (element (',' element)*)? '}')  # collectionOperand
    | (keyspace=identifier '.')? (name=identifier | TOKEN)
      '(' (wildcard='*' | expressions (AS type)?)? ')'          # functionOperand
    | columnReference                                           # columnOperand
    ;
element : ((constant | identifier | '?') ':')? expression ;
columnReference : identifier columnSuffix* ;
columnSuffix : '[' expression ']' | '.' identifier ;
constant : STRING | INTEGER | FLOAT | '-'? (NAN | INFINITY) | BOOLEAN | UUID | HEX | DURATION | NULL ;
marker : '?' | ':' identifier ;

// Schema

use : USE identifier ;
truncate : TRUNCATE TABLE? tableName ;
createKeyspace : CREATE KEYSPACE ifNotExists? identifier WITH properties ;
dropKeyspace : DROP KEYSPACE ifExists? identifier ;
createTable : CREATE TABLE ifNotExists? tableName '(' tableElement (',' tableElement?)* ')' tableOptions? ;
createView
    : CREATE MATERIALIZED VIEW ifNotExists? view=tableName
      AS SELECT ('*' | selector (',' selector)*) FROM base=tableName where? primaryKey tableOptions?
    ;
alterView : ALTER MATERIALIZED VIEW ifExists? tableName WITH properties ;
dropTable : DROP (TABLE | MATERIALIZED VIEW) ifExists? tableName ;

tableElement : identifier type STATIC? (PRIMARY KEY)? | primaryKey ;
primaryKey : PRIMARY KEY '(' (single=identifier | '(' identifiers ')') (',' clustering+=identifier)* ')' ;
type : (identifier ('.' identifier)? | SET) ('<' type (',' (type | INTEGER))* '>')? | STRING ;
tableOptions : WITH tableOption (AND tableOption)* ;
tableOption : property | CLUSTERING ORDER BY '(' ordering (',' ordering)* ')' | COMPACT STORAGE ;
properties : property (AND property)* ;
property : name=identifier '=' (constant | word=identifier | '{' (mapEntry (',' mapEntry)*)? '}') ;
mapEntry : key=constant ':' value=constant ;
ifExists : IF EXISTS ;
ifNotExists : IF NOT EXISTS ;

// Roles

createRole : CREATE ROLE ifNotExists? roleName (WITH properties)? ;
alterRole : ALTER ROLE ifExists? roleName WITH properties ;
dropRole : DROP ROLE ifExists? roleName ;
changeGrant : (GRANT | REVOKE) permission (',' permission)* (ON resource)? (TO | FROM) roleName ;
permission : (SELECT | MODIFY | CREATE | ALTER | DROP | DESCRIBE | roleName) PERMISSIONS? ;
resource : ALL KEYSPACES | KEYSPACE keyspace=identifier | TABLE? tableName ;
listRoles : LIST ROLES ;
roleName : identifier | STRING ;

// Names

tableName : (keyspace=identifier '.')? name=identifier ;
identifiers : identifier (',' identifier)* ;
identifier
    : IDENTIFIER | QUOTED_IDENTIFIER
    | AGGREGATE | ALL | CLUSTERING | COMPACT | CONTAINS | CUSTOM | DISTINCT | EXISTS | FILTERING | FUNCTION | GROUP
    | JSON | KEY | KEYSPACES | LIKE | LIST | PARTITION | PER | PERMISSIONS | REPLACE | ROLE | ROLES | STATIC | STORAGE
    | TIMESTAMP | TRIGGER | TTL | TYPE | USER | USERS | VALUES
    ;

AGGREGATE : 'aggregate' ;
ALL : 'all' ;
ALLOW : 'allow' ;
ALTER : 'alter' ;
AND : 'and' ;
AS : 'as' ;
ASC : 'asc' ;
BEGIN : 'begin' ;
BY : 'by' ;
CLUSTERING : 'clustering' ;
COMPACT : 'compact' ;
CONTAINS : 'contains' ;
CREATE : 'create' ;
CUSTOM : 'custom' ;
DELETE : 'delete' ;
DESC : 'desc' ;
DESCRIBE : 'describe' ;
DISTINCT : 'distinct' ;
DROP : 'drop' ;
EXISTS : 'exists' ;
FILTERING : 'filtering' ;
FROM : 'from' ;
FUNCTION : 'function' ;
GRANT : 'grant' ;
GROUP : 'group' ;
IF : 'if' ;
IN : 'in' ;
INDEX : 'index' ;
INFINITY : 'infinity' ;
INSERT : 'insert' ;
INTO : 'into' ;
IS : 'is' ;
JSON : 'json' ;
KEY : 'key' ;
KEYSPACE : 'keyspace' | 'schema' ;
KEYSPACES : 'keyspaces' ;
LIKE : 'like' ;
LIMIT : 'limit' ;
LIST : 'list' ;
MATERIALIZED : 'materialized' ;
MODIFY : 'modify' ;
NAN : 'nan' ;
NOT : 'not' ;
NULL : 'null' ;
ON : 'on' ;
OR : 'or' ;
ORDER : 'order' ;
PARTITION : 'partition' ;
PER : 'per' ;
PERMISSIONS : 'permission' 's'? ;
PRIMARY : 'primary' ;
REPLACE : 'replace' ;
REVOKE : 'revoke' ;
ROLE : 'role' ;
ROLES : 'roles' ;
SELECT : 'select' ;
SET : 'set' ;
STATIC : 'static' ;
STORAGE : 'storage' ;
TABLE : 'table' | 'columnfamily' ;
TIMESTAMP : 'timestamp' ;
TO : 'to' ;
TOKEN : 'token' ;
TRIGGER : 'trigger' ;
TRUNCATE : 'truncate' ;
TTL : 'ttl' ;
TYPE : 'type' ;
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
FLOAT : INTEGER ('.' DIGIT*)? ('e' [+-]? DIGIT+)? ;
HEX : '0x' HEX_DIGIT* ;
UUID : HEX_GROUP HEX_GROUP '-' HEX_GROUP '-' HEX_GROUP '-' HEX_GROUP '-' HEX_GROUP HEX_GROUP HEX_GROUP ;
DURATION : '-'? (DIGIT+ ('y' | 'mo' | 'w' | 'd' | 'h' | 'm' | 's' | 'ms' | 'us' | 'ns'))+ ;
IDENTIFIER : [a-z] [a-z0-9_]* ;
QUOTED_IDENTIFIER : '"' (~'"' | '""')+ '"' ;

WHITESPACE : [ \t\r\n]+ -> skip ;
LINE_COMMENT : ('--' | '//') ~[\r\n]* -> skip ;
BLOCK_COMMENT : '/*' .*? '*/' -> skip ;

// Lexing ends at the first of these, so that no unterminated string or comment is scanned twice.
INVALID_INPUT : '/*' | . ;

fragment DIGIT : [0-9] ;
fragment HEX_DIGIT : [0-9a-f] ;
fragment HEX_GROUP : HEX_DIGIT HEX_DIGIT HEX_DIGIT HEX_DIGIT ;
