/*
 * The CQL that Rangeview executes, and enough of the rest to refuse it by name. This file has the writes, expressions
 * and roles; the grammars in imports/ have the rest.
 *
 * Every parser decision needs at most eight tokens of lookahead. That keeps parsing linear and ANTLR's shared prediction
 * cache bounded, whatever clients send. The lexer sees each non-ASCII character as U+007F; see StatementCharStream.
 */
grammar Cql;

options { caseInsensitive = true; }

import CqlRead, CqlSchema, CqlTokens;

// Unreserved words that KeywordResolver has recognized as keywords by the tokens around them.
tokens { JSON_MODIFIER, DISTINCT_MODIFIER, CONTAINS_KEY }

root
    : statement ';'? EOF
    | unsupportedPrefix
    ;

statement
    : select | write | merge | batch | use | describe | schemaChange
    | createRole | alterRole | dropRole | changeGrant | listRoles
    ;

// The parser stops after these tokens.
unsupportedPrefix
    : (CREATE (OR REPLACE)? | DROP) (FUNCTION | AGGREGATE)      # functionPrefix
    | (CREATE | ALTER | DROP) (TRIGGER | USER)                  # objectPrefix
    | LIST (ALL | PERMISSIONS | SELECT | MODIFY | USERS)        # listPrefix
    ;

use : USE identifier ;

// Writes

batch : BEGIN (UNLOGGED | COUNTER)? BATCH using? (write ';'?)* APPLY BATCH ;
write : insert | update | delete ;
insert
    : INSERT INTO tableName
      ('(' identifiers ')' VALUES '(' expressions ')' | JSON (STRING | marker) (DEFAULT (NULL | UNSET))?)
      (IF NOT EXISTS)? using?
    ;
update : UPDATE tableName using? SET assignment (',' assignment)* where condition? ;
delete : DELETE (columnReference (',' columnReference)*)? FROM tableName using? where condition? ;
merge : MERGE INTO tableName (VALUES | CHUNK) marker where ;

assignment
    : columnReference (
        '=' identifier INTEGER  // "count = count -1": the lexer attaches the minus sign to the number
      | '=' expression
      | compoundOperator=('+=' | '-=') expression
      )
    ;
using : USING usingOption (AND usingOption)* ;
usingOption : (TIMESTAMP | TTL | READTIME) (constant | marker) ;
condition : IF (EXISTS | relation (AND relation)*) ;

// Restrictions and expressions

where : WHERE relation (AND relation)* ;
relation
    : columnReference (operator expression | IS NOT? NULL | (CONTAINS | CONTAINS_KEY KEY | LIKE) expression)
    | TOKEN? '(' identifiers ')' operator expression
    | '(' relation ')'
    ;
operator : '=' | '!=' | '<' | '<=' | '>' | '>=' | NOT? IN ;

expressions : expression (',' expression)* ;

// The colon of a map entry is parsed as an operator, because "{(a) : b" can also be a type hint and a named marker.
// ExpressionBuilder applies precedence, and refuses a colon elsewhere.
expression : operand (('+' | '-' | '*' | '/' | '%' | ':') operand)* ;
operand
    : constant                                                  # constantOperand
    | marker                                                    # markerOperand
    | typeHint+ (constant | marker | compoundLiteral | functionCall | columnReference)  # typeHintOperand
    | compoundLiteral                                           # compoundOperand
    | functionCall                                              # functionOperand
    | columnReference                                           # columnOperand
    | '-' operand                                               # negationOperand
    ;
typeHint : '(' (parameterizedType | (keyspace=identifier '.')? name=identifier) ')' ;
functionCall
    : (keyspace=identifier '.')? (name=identifier | TOKEN) '(' (wildcard='*' | expressions (AS type)?)? ')' columnSuffix*
    ;
compoundLiteral : '(' expressions? ')' | '[' expressions? ']' | '{' expressions? '}' ;
columnReference : identifier columnSuffix* ;
columnSuffix
    : '.' identifier
    | '[' (first=expression (range='..' last=expression?)? | range=('..' | INTEGER_AND_DOTS) last=expression?) ']'
    ;
constant : STRING | INTEGER | FLOAT | NAN | INFINITY | BOOLEAN | UUID | HEX | DURATION | NULL ;
marker : '?' | ':' identifier ;

type : parameterizedType | (keyspace=identifier '.')? name=identifier | STRING ;
parameterizedType : (identifier | SET) '<' type (',' (type | INTEGER))* '>' ;

// Roles

createRole : CREATE ROLE ifNotExists? roleName (WITH properties)? ;
alterRole : ALTER ROLE ifExists? roleName WITH properties ;
dropRole : DROP ROLE ifExists? roleName ;
changeGrant : (GRANT | REVOKE) permission (',' permission)* (ON resource)? (TO | FROM) roleName ;
permission : (SELECT | MODIFY | CREATE | ALTER | DROP | DESCRIBE | SCHEMA | roleName) PERMISSIONS? ;
resource : ALL KEYSPACES | (KEYSPACE | SCHEMA) keyspace=identifier | TABLE? tableName ;
listRoles : LIST ROLES (OF roleName)? NORECURSIVE? ;
roleName : identifier | STRING ;

// Names

tableName : (keyspace=identifier '.')? name=identifier ;
identifiers : identifier (',' identifier)* ;
identifier
    : IDENTIFIER | QUOTED_IDENTIFIER
    | ADD | AGGREGATE | AGGREGATES | ALL | APPLY | BATCH | CHUNK | CLUSTER | CLUSTERING | COMPACT | CONTAINS | COUNTER
    | CUSTOM | DEFAULT | DISTINCT | EXISTS | FILTERING | FULL | FUNCTION | FUNCTIONS | GROUP | INTERNALS | JSON
    | KEY | KEYSPACES | LIKE | LIST | MERGE | NORECURSIVE | OF | ONLY | PARTITION | PER | PERMISSIONS | READTIME | RENAME | REPLACE
    | ROLE | ROLES | STATIC | STORAGE | TABLES | TIMESTAMP | TRIGGER | TTL | TYPE | TYPES | UNLOGGED | UNSET
    | SWAP | USER | USERS | VALUES
    ;
