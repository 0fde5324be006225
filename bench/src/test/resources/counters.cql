-- Counter statements for scripts/compare-cql, in the format of edge-cases.cql.

-- Schema
CREATE TABLE bad (k counter PRIMARY KEY)
CREATE TABLE bad (k int, c counter, n counter, PRIMARY KEY (k, c))
CREATE TABLE bad (k int PRIMARY KEY, n counter, v int)
CREATE TABLE bad (k int, c int, s int STATIC, n counter, PRIMARY KEY (k, c))
CREATE TABLE bad (k int PRIMARY KEY, n list<counter>)
CREATE TABLE bad (k int PRIMARY KEY, n map<counter, int>)
CREATE TABLE bad (k int PRIMARY KEY, n frozen<set<counter>>)
CREATE TABLE bad (k int PRIMARY KEY, n tuple<int, counter>)
CREATE TABLE bad (k int PRIMARY KEY, n counter) WITH default_time_to_live = 10
CREATE TYPE bad (n counter)
CREATE TABLE t (k int, c int, s counter STATIC, a counter, b counter, PRIMARY KEY (k, c))
CREATE TABLE single (k text PRIMARY KEY, n counter)
CREATE TABLE plain (k int PRIMARY KEY, v bigint)
CREATE TABLE keys (k int PRIMARY KEY)
ALTER TABLE t ADD v int
ALTER TABLE plain ADD n counter
ALTER TABLE keys ADD n counter
ALTER TABLE t WITH default_time_to_live = 10
ALTER TABLE t WITH comment = 'hits'
CREATE MATERIALIZED VIEW bad AS SELECT * FROM t WHERE k IS NOT NULL AND c IS NOT NULL PRIMARY KEY (c, k)
CREATE MATERIALIZED VIEW bad AS SELECT k, c FROM t WHERE k IS NOT NULL AND c IS NOT NULL PRIMARY KEY (c, k)
CREATE INDEX ON t (a)
CREATE INDEX ON t (c)

-- Updates
UPDATE t SET a = a + 1 WHERE k = 1 AND c = 1
UPDATE t SET a = a + «5», b = b - «2» WHERE k = «1» AND c = «1»
UPDATE t SET a += 2, b -= -7, s = s + 1 WHERE k = 1 AND c = 2
UPDATE t SET a = a -1 WHERE k = 1 AND c = 3
UPDATE t SET a = a + 0 WHERE k = 1 AND c = 4
UPDATE t SET s = s + 3 WHERE k = 2
UPDATE t SET s = s + 3 WHERE k = 2 AND c = 1
UPDATE t SET a = a + 1, a = a + 10 WHERE k = 3 AND c = 1
UPDATE t SET a = a + 1, s = s + 1 WHERE k = 4 AND c IN (1, 2, 3)
UPDATE t SET a = a + 1, s = s + 1 WHERE k = 5 AND c IN (1, 1)
UPDATE t SET a = a + 1 WHERE k IN (6, 7, 6) AND c = 1
UPDATE t SET a = a + 1, s = s + 1 WHERE k = 8 AND c IN ()
UPDATE t SET a = a + «unset», b = b + «1» WHERE k = 9 AND c = 1
UPDATE t SET a = a - «unset» WHERE k = 9 AND c = 2
UPDATE t SET a = a + 9223372036854775807 WHERE k = 10 AND c = 1
UPDATE t SET a = a + 2 WHERE k = 10 AND c = 1
UPDATE t SET a = a + -9223372036854775808 WHERE k = 10 AND c = 2
UPDATE t SET a = a - -9223372036854775808 WHERE k = 10 AND c = 3
UPDATE t SET a = a + 9223372036854775808 WHERE k = 10 AND c = 4
UPDATE t SET a = a + (bigint) 4 WHERE k = 11 AND c = 1
UPDATE t SET a = a + (counter) 4 WHERE k = 11 AND c = 2
UPDATE t SET a = a + (int) 4 WHERE k = 11 AND c = 3
UPDATE t SET a = a + 2 * 3 WHERE k = 11 AND c = 4
UPDATE t SET a = a + blobAsCounter(0x0000000000000005) WHERE k = 11 AND c = 5
UPDATE t SET a = a + blobAsBigint(0x0000000000000005) WHERE k = 11 AND c = 6
UPDATE t SET a = a + null WHERE k = 1 AND c = 1
UPDATE t SET a = a + «null» WHERE k = 1 AND c = 1
UPDATE t SET a = a + 1.5 WHERE k = 1 AND c = 1
UPDATE t SET a = a + '1' WHERE k = 1 AND c = 1
UPDATE t SET a = 1 + a WHERE k = 1 AND c = 1
UPDATE t SET a = 1 WHERE k = 1 AND c = 1
UPDATE t SET a = null WHERE k = 1 AND c = 1
UPDATE t SET a[0] = 1 WHERE k = 1 AND c = 1
UPDATE t SET a = a + 1 WHERE k = 1
UPDATE t USING TTL 10 SET a = a + 1 WHERE k = 1 AND c = 1
UPDATE t USING TIMESTAMP 10 SET a = a + 1 WHERE k = 1 AND c = 1
UPDATE t SET a = a + 1 WHERE k = 1 AND c = 1 IF a = 6
UPDATE t SET a = a + 1 WHERE k = 1 AND c = 1 IF EXISTS
UPDATE plain SET v = v + 1 WHERE k = 1
INSERT INTO t (k, c, a) VALUES (1, 1, 1)
INSERT INTO t (k, c) VALUES (1, 1)
INSERT INTO t JSON '{"k": 1, "c": 1, "a": 1}'
SELECT * FROM t

-- Batches
BEGIN COUNTER BATCH UPDATE t SET a = a + 1 WHERE k = 20 AND c = 1; UPDATE t SET a = a + 1 WHERE k = 20 AND c = 1; UPDATE single SET n = n + «3» WHERE k = 'a' APPLY BATCH
BEGIN UNLOGGED BATCH UPDATE t SET a = a + 1 WHERE k = 21 AND c = 1; UPDATE t SET a = a + 1 WHERE k = 22 AND c = 1 APPLY BATCH
BEGIN BATCH UPDATE t SET a = a + 1 WHERE k = 23 AND c = 1 APPLY BATCH
BEGIN BATCH DELETE FROM t WHERE k = 23 APPLY BATCH
BEGIN COUNTER BATCH APPLY BATCH
BEGIN COUNTER BATCH UPDATE plain SET v = 1 WHERE k = 1 APPLY BATCH
BEGIN UNLOGGED BATCH UPDATE plain SET v = 1 WHERE k = 1; UPDATE t SET a = a + 1 WHERE k = 23 AND c = 1 APPLY BATCH
BEGIN COUNTER BATCH USING TIMESTAMP 5 UPDATE t SET a = a + 1 WHERE k = 23 AND c = 1 APPLY BATCH
BEGIN UNLOGGED BATCH USING TIMESTAMP 5 UPDATE t SET a = a + 1 WHERE k = 23 AND c = 1 APPLY BATCH
BEGIN COUNTER BATCH DELETE FROM t WHERE k = 24 AND c = 1; UPDATE t SET a = a + 1 WHERE k = 24 AND c = 1 APPLY BATCH
BEGIN COUNTER BATCH UPDATE t SET a = a + 1 WHERE k = 25 AND c = 1; DELETE FROM t WHERE k = 25 APPLY BATCH
BEGIN COUNTER BATCH DELETE a FROM t WHERE k = 26 AND c = 1; UPDATE t SET a = a + 1, b = b + 1 WHERE k = 26 AND c = 1 APPLY BATCH
SELECT * FROM t WHERE k IN (20, 21, 22, 23, 24, 25, 26)

-- Reads
SELECT JSON * FROM t WHERE k = 1
SELECT toJson(a), cast(a AS text), cast(a AS int), cast(a AS double), cast(a AS bigint), cast(a AS varint), cast(a AS decimal) FROM t WHERE k = 1
SELECT cast(c AS counter) FROM t WHERE k = 1
SELECT cast(a AS timestamp) FROM t WHERE k = 1
SELECT sum(a), avg(a), min(a), max(a), count(a) FROM t WHERE k = 1
SELECT sum(a), avg(a), min(a) FROM t WHERE k = 99
SELECT a + b, a + c, c * a, -a, a / (float) 2 FROM t WHERE k = 1
SELECT a + 1 FROM t WHERE k = 1
SELECT counterAsBlob(a) FROM t WHERE k = 1
SELECT bigintAsBlob(a) FROM t WHERE k = 1
SELECT ttl(a) FROM t WHERE k = 1
SELECT DISTINCT k, s FROM t WHERE k IN (1, 2)
SELECT * FROM t WHERE k = 1 AND a > «0» ALLOW FILTERING
SELECT * FROM t WHERE k = 1 AND a IN (2, -1) ALLOW FILTERING
SELECT * FROM t WHERE k = 1 AND a = 2
SELECT * FROM t WHERE k = 1 ORDER BY c DESC LIMIT 2

-- Deletes
DELETE a FROM t WHERE k = 1 AND c = 1
DELETE a FROM t WHERE k = 1 AND c = 3
DELETE s FROM t WHERE k = 2
DELETE FROM t WHERE k = 3
DELETE FROM t WHERE k = 4 AND c > 1
DELETE FROM t WHERE k = 6 AND c = 1 IF EXISTS
DELETE FROM t WHERE k = 6 AND c = 1 IF a = 1
SELECT * FROM t WHERE k IN (1, 2, 3, 4, 5, 6)

-- Alterations
ALTER TABLE single ADD m counter
UPDATE single SET m = m + 2 WHERE k = 'a'
ALTER TABLE single DROP n
SELECT * FROM single
ALTER TABLE single ADD n counter
ALTER TABLE single DROP m
ALTER TABLE single ADD v int
INSERT INTO single (k) VALUES ('b')
ALTER TABLE single ADD o counter
UPDATE single SET o = o + 2 WHERE k = 'c'
TRUNCATE single
UPDATE single SET o = o + 1 WHERE k = 'c'
SELECT k, o FROM single
