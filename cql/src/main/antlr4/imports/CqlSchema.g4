// The statements that change the schema.
parser grammar CqlSchema;

schemaChange
    : createKeyspace | alterKeyspace | dropKeyspace
    | createTable | alterTable | createView | alterView | dropTable | truncate
    | createIndex | dropIndex
    | createType | alterType | dropType
    ;

createKeyspace : CREATE (KEYSPACE | SCHEMA) ifNotExists? identifier WITH properties ;
alterKeyspace : ALTER (KEYSPACE | SCHEMA) ifExists? identifier WITH properties ;
dropKeyspace : DROP (KEYSPACE | SCHEMA) ifExists? identifier ;

createTable : CREATE TABLE ifNotExists? tableName '(' tableElement (',' tableElement?)* ')' tableOptions? ;
alterTable : ALTER TABLE ifExists? tableName alteration ;
createView : CREATE MATERIALIZED VIEW ifNotExists? tableName AS select primaryKey tableOptions? ;
alterView : ALTER MATERIALIZED VIEW ifExists? name=tableName (alteration | (RENAME TO | SWAP WITH) newName=tableName) ;
dropTable : DROP (TABLE | MATERIALIZED VIEW) ifExists? tableName ;
truncate : TRUNCATE TABLE? tableName ;

createIndex
    : CREATE CUSTOM? INDEX ifNotExists? name=tableName? ON table=tableName '(' (indexTarget (',' indexTarget)*)? ')'
      (USING className=constant)? (WITH properties)?
    ;
indexTarget : column=identifier | part=identifier '(' column=identifier ')' ;
dropIndex : DROP INDEX ifExists? tableName ;

createType : CREATE TYPE ifNotExists? tableName '(' columnDefinition (',' columnDefinition?)* ')' ;
alterType : ALTER TYPE ifExists? tableName alteration ;
dropType : DROP TYPE ifExists? tableName ;

alteration
    : ADD ifNotExists? (columnDefinitions | '(' columnDefinitions ')')                      # addAlteration
    | DROP ifExists? (identifiers | '(' identifiers ')') (USING TIMESTAMP INTEGER)?         # dropAlteration
    | RENAME ifExists? renaming (AND renaming)*                                             # renameAlteration
    | WITH properties                                                                       # optionsAlteration
    | ALTER ifExists? identifier TYPE type                                                  # typeAlteration
    ;
renaming : oldName=identifier TO newName=identifier ;

tableElement : columnDefinition (PRIMARY KEY)? | primaryKey ;
columnDefinitions : columnDefinition (',' columnDefinition)* ;
columnDefinition : identifier type STATIC? ;
primaryKey : PRIMARY KEY '(' (single=identifier | '(' identifiers ')') (',' clustering+=identifier)* ')' ;
tableOptions : WITH tableOption (AND tableOption)* ;
tableOption : property | CLUSTERING ORDER BY '(' ordering (',' ordering)* ')' | COMPACT STORAGE ;
properties : property (AND property)* ;
property : name=identifier '=' (constant | word=identifier | '{' (mapEntry (',' mapEntry)*)? '}') ;
mapEntry : key=constant ':' value=constant ;
ifExists : IF EXISTS ;
ifNotExists : IF NOT EXISTS ;
