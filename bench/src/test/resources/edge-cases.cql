-- Unusual and invalid statements for scripts/compare-cql. Rangeview and Cassandra 5.0 answer all of them alike.
-- A statement with «values» is prepared, and those values are bound.

-- Types
CREATE TABLE bad (k int PRIMARY KEY, v list<list<int>>)
CREATE TABLE bad (k int PRIMARY KEY, v list<point>)
CREATE TABLE bad (k int PRIMARY KEY, v set<duration>)
CREATE TABLE bad (k int PRIMARY KEY, v map<int>)
CREATE TABLE bad (k int PRIMARY KEY, v absent)
CREATE TABLE bad (k int PRIMARY KEY, v system.point)
CREATE TABLE bad (k list<int> PRIMARY KEY)
CREATE TABLE bad (k point PRIMARY KEY)
CREATE TABLE bad (k tuple<int, duration> PRIMARY KEY)
CREATE TABLE bad (k int PRIMARY KEY, s int STATIC)
CREATE TYPE basket (items list<int>, "Owner" text)
CREATE TYPE bad (origin point)
CREATE TABLE bad (k int PRIMARY KEY, v basket)
CREATE TABLE nested (k int PRIMARY KEY, a frozen<list<list<int>>>, b tuple<list<int>, point>, c frozen<basket>, d map<frozen<point>, frozen<set<text>>>)
INSERT INTO nested (k, a, b, c, d) VALUES (1, [[], [2, 1]], ([1], {x: 1}), {"Owner": 'o', items: [1, 1]}, {{x: 2}: {'b', 'a'}, {label: 'l'}: {}})
SELECT JSON * FROM nested
SELECT c."Owner", c.items, d[{x: 2}] FROM nested

-- Literals of collections, tuples and user types
CREATE TABLE t (k int, c int, s int STATIC, v int, x text, l list<int>, e set<int>, m map<text, int>, u point, f frozen<list<int>>, p tuple<int, text>, o tuple<int>, PRIMARY KEY (k, c))
INSERT INTO t (k, c, l) VALUES (1, 1, [1, null])
INSERT INTO t (k, c, l) VALUES (1, 1, {1})
INSERT INTO t (k, c, l) VALUES (1, 1, {})
INSERT INTO t (k, c, e) VALUES (1, 1, [1])
INSERT INTO t (k, c, e) VALUES (1, 1, {'a'})
INSERT INTO t (k, c, e) VALUES (1, 1, {1, 2: 3})
INSERT INTO t (k, c, m) VALUES (1, 1, {'a': 1, 'b'})
INSERT INTO t (k, c, m) VALUES (1, 1, {'a': null})
INSERT INTO t (k, c, v) VALUES (1, 1, 1: 2)
INSERT INTO t (k, c, u) VALUES (1, 1, {absent: 1})
INSERT INTO t (k, c, u) VALUES (1, 1, {'x': 1})
INSERT INTO t (k, c, u) VALUES (1, 1, {})
INSERT INTO t (k, c, p) VALUES (1, 1, (1, 'a', 2))
INSERT INTO t (k, c, p, o, v) VALUES (1, 1, (1), (2), (3))
INSERT INTO t (k, c, m, e, f) VALUES (1, 2, {'b':1,'a':2}, {3, 1, 3}, [])
INSERT INTO t (k, c, l) VALUES (1, 5, [«null»])
INSERT INTO t (k, c, l) VALUES (1, 5, [«unset»])
INSERT INTO t (k, c, p) VALUES (1, 5, («unset», 'a'))
INSERT INTO t (k, c, u) VALUES (1, 5, {x: «unset», label: 'a'})
INSERT INTO t (k, c, l, v) VALUES (1, 6, (list<int>) [1, 2, 3], (int) «4»)
SELECT * FROM t
SELECT [v, c], {v, c}, (v, x), (list<int>) [], (int) 1 FROM t WHERE k = 1 AND c = 6

-- Elements and fields
UPDATE t SET l[5] = 1 WHERE k = 1 AND c = 6
UPDATE t SET l[-1] = 1 WHERE k = 1 AND c = 6
UPDATE t SET l[0] = 1 WHERE k = 9 AND c = 9
UPDATE t SET l[null] = 1 WHERE k = 1 AND c = 6
UPDATE t SET l[«unset»] = 1 WHERE k = 1 AND c = 6
UPDATE t SET m[«unset»] = 1 WHERE k = 1 AND c = 6
UPDATE t SET m[null] = 1 WHERE k = 1 AND c = 6
UPDATE t SET e[1] = 1 WHERE k = 1 AND c = 6
UPDATE t SET v[1] = 1 WHERE k = 1 AND c = 6
UPDATE t SET v.x = 1 WHERE k = 1 AND c = 6
UPDATE t SET u.absent = 1 WHERE k = 1 AND c = 6
UPDATE t SET f = f + [1] WHERE k = 1 AND c = 6
UPDATE t SET e = {1} + e WHERE k = 1 AND c = 6
UPDATE t SET m = m - {'a': 1} WHERE k = 1 AND c = 6
UPDATE t SET v = v + 1 WHERE k = 1 AND c = 6
UPDATE t SET x = x + 'a' WHERE k = 1 AND c = 6
UPDATE t SET v = 1, v = 2 WHERE k = 1 AND c = 6
UPDATE t SET l = [1], l = l + [2] WHERE k = 1 AND c = 6
INSERT INTO t (k, c, v, v) VALUES (1, 1, 1, 1)
UPDATE t SET l = l + [4], l = [0] + l, l[1] = 9, l = l - [3], m['a'] = 1, m['a'] = 2, m = m + {'z': 0}, e = e + {1}, e = e - {1} WHERE k = 1 AND c = 6
UPDATE t SET l = l + null, e = e - null, m = m + {}, u.x = 1, u.label = 'b' WHERE k = 1 AND c = 6
SELECT * FROM t WHERE k = 1 AND c = 6
DELETE l[«unset»] FROM t WHERE k = 1 AND c = 6
DELETE m[«unset»] FROM t WHERE k = 1 AND c = 6
DELETE e[null] FROM t WHERE k = 1 AND c = 6
DELETE l[0], l[1], u.x, v, v, e[«3»] FROM t WHERE k = 1 AND c = 6
DELETE k FROM t WHERE k = 1 AND c = 6
DELETE FROM t USING TTL 1 WHERE k = 1 AND c = 6
SELECT * FROM t WHERE k = 1 AND c = 6
SELECT m['a'..'b'], m['b'..], m[..'a'], m['x'..'y'], e[1..2], e[3], e[2] FROM t WHERE k = 1 AND c IN (1, 2)
SELECT map_keys(m), map_values(m), collection_count(m), collection_min(e), collection_max(e), collection_sum(e), collection_avg(e), collection_count(f), collection_max(f), collection_sum(f), collection_avg(f) FROM t WHERE k = 1 AND c IN (1, 2)
UPDATE t USING TIMESTAMP 5 AND TTL 20000 SET m['a'] = 1, u.label = 'a' WHERE k = 2 AND c = 1
UPDATE t USING TIMESTAMP 7 SET m['b'] = 2, e = {1, 2}, l = [5, 6] WHERE k = 2 AND c = 1
SELECT writetime(m), ttl(m), maxwritetime(m), writetime(e), writetime(l), writetime(u), ttl(u), writetime(m['b']), ttl(m['a']), writetime(m['c']), writetime(u.label), writetime(u.x), writetime(e[2]) FROM t WHERE k = 2

-- TTL and timestamps
INSERT INTO t (k, c) VALUES (3, 1) USING TTL -1
INSERT INTO t (k, c) VALUES (3, 1) USING TTL 630720001
INSERT INTO t (k, c, v) VALUES (3, 1, 1) USING TTL «null»
INSERT INTO t (k, c, v) VALUES (3, 2, 1) USING TTL «unset» AND TIMESTAMP «unset»
INSERT INTO t (k, c, v) VALUES (3, 3, 1) USING TIMESTAMP «null»
INSERT INTO t (k, c, v) VALUES (3, 4, 1) USING TIMESTAMP -5
SELECT c, ttl(v), writetime(v) FROM t WHERE k = 3
SELECT ttl(c) FROM t

-- Static columns
INSERT INTO t (k, s) VALUES (4, 1)
INSERT INTO t (k, s, v) VALUES (4, 1, 1)
INSERT INTO t (k) VALUES (4)
UPDATE t SET s = 2 WHERE k = 4 AND c = 1
DELETE s FROM t WHERE k = 4 AND c = 1
DELETE s, v FROM t WHERE k = 4
SELECT * FROM t WHERE k = 4
INSERT INTO t JSON '{"k": 4, "s": 5}'
INSERT INTO t JSON '{"k": 4, "s": 6}' DEFAULT UNSET
SELECT * FROM t WHERE k = 4

-- Conditions
INSERT INTO t (k, s) VALUES (4, 7) IF NOT EXISTS
INSERT INTO t (k, c, v) VALUES (4, 1, 1) IF NOT EXISTS
INSERT INTO t (k, c, v) VALUES (4, 1, 1) IF NOT EXISTS
INSERT INTO t (k, c, v) VALUES (4, 1, 1) IF NOT EXISTS USING TIMESTAMP 1
INSERT INTO t (k, c, v) VALUES (4, 1, 1) IF EXISTS
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF NOT EXISTS
UPDATE t SET v = 1 WHERE k = 4 AND c = 2 IF EXISTS
UPDATE t SET v = 1 WHERE k = 4 AND c = 2 IF v = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 2 IF s = 0 AND v = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF x = 'a' AND s = 0 AND v = 1 AND x > 'a'
UPDATE t SET v = 1 WHERE k = 99 AND c = 2 IF v = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF c = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v > null
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v = «unset»
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v IN («unset», «1»)
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v IN «[1, 2]»
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v IN «null»
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v IS NOT NULL
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF v CONTAINS 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF l CONTAINS KEY 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF l CONTAINS null
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF l[-1] = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF m[null] = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF e[1] = 1
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF l = [] AND e = {} AND m IN ({}) AND u = null AND u.x = null AND l[3] = null
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF l < [1]
UPDATE t SET v = 1 WHERE k = 4 AND c = 1 IF u = {x: null}
UPDATE t SET v = 1 WHERE k IN (4) AND c IN (1) IF v = 1
UPDATE t SET v = 1 WHERE k IN (4, 5) AND c = 1 IF v = 1
UPDATE t SET v = «unset» WHERE k = 4 AND c = 1 IF v = 1
DELETE FROM t WHERE k = 4 IF EXISTS
DELETE FROM t WHERE k = 4 IF v = 1
DELETE FROM t WHERE k = 4 AND c = 1 IF s = 0
DELETE FROM t WHERE k = 4 IF s = 0
DELETE s FROM t WHERE k = 4 IF EXISTS

-- Batches
BEGIN BATCH APPLY BATCH
BEGIN BATCH USING TTL 5 INSERT INTO t (k, c) VALUES (5, 1) APPLY BATCH
BEGIN BATCH USING TIMESTAMP 5 INSERT INTO t (k, c) VALUES (5, 1) USING TIMESTAMP 6 APPLY BATCH
BEGIN BATCH USING TIMESTAMP 5 INSERT INTO t (k, c) VALUES (5, 1) IF NOT EXISTS APPLY BATCH
BEGIN BATCH SELECT * FROM t APPLY BATCH
BEGIN COUNTER BATCH INSERT INTO t (k, c) VALUES (5, 1) APPLY BATCH
BEGIN BATCH INSERT INTO t (k, c) VALUES (5, 1) IF NOT EXISTS; DELETE FROM t WHERE k = 5 AND c = 1 IF EXISTS APPLY BATCH
BEGIN BATCH INSERT INTO t (k, c) VALUES (5, 1) IF NOT EXISTS; DELETE FROM t WHERE k = 5 AND c = 1 IF v = null APPLY BATCH
BEGIN BATCH UPDATE t SET v = 1 WHERE k = 5 AND c = 1 IF EXISTS; DELETE FROM t WHERE k = 5 AND c = 1 IF v = null APPLY BATCH
BEGIN BATCH USING TIMESTAMP «9» INSERT INTO t (k, c, v) VALUES («5», «1», «2») INSERT INTO t (k, c, v) VALUES (5, 2, 1) UPDATE t SET v = 1 WHERE k = 5 AND c = 1; APPLY BATCH;
BEGIN BATCH UPDATE t SET v = 3 WHERE k = 5 AND c = 2 IF v = 0; UPDATE t SET v = 3 WHERE k = 5 AND c = 1 IF x = null APPLY BATCH
SELECT c, v, writetime(v) FROM t WHERE k = 5

-- JSON
CREATE TABLE scalars (k int PRIMARY KEY, a ascii, b bigint, bl blob, bo boolean, da date, de decimal, db double, du duration, f float, i inet, si smallint, tx text, ti time, ts timestamp, tu timeuuid, ty tinyint, u uuid, vi varint, "Upper" int)
INSERT INTO scalars JSON '{"K": 1, "a": "a\tb", "b": "12", "bl": "0xCAfe", "bo": "TRUE", "da": "2020-02-29", "de": 1.5, "db": 1e21, "du": "P1Y2M3DT4H", "f": 3, "i": "::ffff:1:2:3", "si": -1, "tx": "\u00e9\"\n", "ti": "01:02:03.4", "ts": "2020-02-29 01:02:03.004+0100", "tu": "00000000-0001-11f0-8001-000000000000", "ty": 1, "u": "00000000-0000-4000-8000-00000000000A", "vi": 123456789012345678901234567890, "\"Upper\"": 1}'
INSERT INTO scalars JSON '{"k": 2, "ts": 10000000000, "db": "NaN", "f": "-Infinity", "de": "1e3", "tx": null}'
SELECT JSON * FROM scalars
SELECT JSON k AS "Key", toJson(tx), ttl(tx), k + 1 FROM scalars
INSERT INTO scalars JSON '{"k": 3, "absent": 1}'
INSERT INTO scalars JSON '{"k": 3, "Upper": 1}'
INSERT INTO scalars JSON '{"k": null}'
INSERT INTO scalars JSON '{}' DEFAULT UNSET
INSERT INTO scalars JSON '[1]'
INSERT INTO scalars JSON 'null'
INSERT INTO scalars JSON ''
INSERT INTO scalars JSON '{"k": 3'
INSERT INTO scalars JSON «null»
INSERT INTO scalars JSON '{"k": 3.5}'
INSERT INTO scalars JSON '{"k": 3000000000}'
INSERT INTO scalars JSON '{"k": 3, "tx": 1}'
INSERT INTO scalars JSON '{"k": 3, "bo": 1}'
INSERT INTO scalars JSON '{"k": 3, "bo": "yes"}'
INSERT INTO scalars JSON '{"k": 3, "bl": "cafe"}'
INSERT INTO scalars JSON '{"k": 3, "a": "é"}'
INSERT INTO scalars JSON '{"k": 3, "da": 1}'
INSERT INTO scalars JSON '{"k": 3, "tu": "00000000-0000-4000-8000-00000000000a"}'
INSERT INTO t JSON '{"k": 7, "c": 1, "l": [null]}'
INSERT INTO t JSON '{"k": 7, "c": 1, "p": [1]}'
INSERT INTO t JSON '{"k": 7, "c": 1, "p": [1, "a", 2]}'
INSERT INTO t JSON '{"k": 7, "c": 1, "u": {"absent": 1}}'
INSERT INTO t JSON '{"k": 7, "c": 1, "l": "[1, \"2\"]", "e": [2, 1, 2], "u": {}, "p": [null, "a"], "m": {}}'
UPDATE t SET l = l + fromJson('[3]'), m[fromJson('"a"')] = fromJson(«'1'»), v = fromJson('null') WHERE k = fromJson('7') AND c = 1
SELECT * FROM t WHERE k = 7
SELECT fromJson(x) FROM t
SELECT toJson(v), toJson(l), toJson(1), toJson('a') FROM t WHERE k = 7

-- Casts, arithmetic and functions
SELECT cast(a AS text), cast(bo AS text), cast(da AS text), cast(de AS text), cast(db AS ascii), cast(f AS text), cast(i AS text), cast(ti AS text), cast(ts AS text), cast(tu AS text), cast(u AS text), cast(vi AS text) FROM scalars
SELECT cast(da AS timestamp), cast(ts AS date), cast(tu AS date), cast(tu AS timestamp), cast(vi AS int), cast(vi AS double), cast(db AS bigint), cast(db AS tinyint), cast(de AS varint), cast(f AS decimal), cast(b AS decimal), cast(db AS decimal) FROM scalars WHERE k = 1
SELECT cast(tx AS int) FROM scalars
SELECT cast(bl AS text) FROM scalars
SELECT cast(du AS text) FROM scalars
SELECT cast(tx AS ascii) FROM scalars
SELECT cast(ts AS bigint) FROM scalars
SELECT ty + ty, ty + si, si * k, k - b, b + f, k / f, ty * f, vi + f, vi % b, de / 7, de % k, -ty, -de, k + 1, ty + 1, f + 1.5, k + 3000000000, (k + 1) * 2 - 6 / 4 % 3, -(-k) FROM scalars WHERE k = 1
SELECT k / 0 FROM scalars
SELECT de / 0 FROM scalars
SELECT f / 0, k + 2147483647 FROM scalars WHERE k = 1
SELECT k + tx FROM scalars
SELECT tx + a, a + a, tx + '!' FROM scalars WHERE k = 1
SELECT ts + 1y, ts - 1mo2h, da + 1y, da - 1d, ts + du FROM scalars WHERE k = 1
SELECT da + 1h FROM scalars WHERE k = 1
SELECT abs(si), abs(de), abs(f), round(de), round(f), round(k), exp(k), exp(f), log(db), log10(db), log(b), log10(vi) FROM scalars WHERE k = 1
SELECT round(db / 4e20), round(db / -4e20), round(db / 1e4) FROM scalars WHERE k = 1
INSERT INTO scalars (k, b, db, f, de, tx, ts, da, ty, vi, du) VALUES (2 + 2, 2147483647 + 1, 1 / 2, -(1.5), 1.5 * 2, 'a' + 'b', '2020-01-01 00:00+0000' + 1d, '2020-01-31' + 1mo, 100 + 100, 7 % 4, -P1D)
INSERT INTO scalars (k, b, db, f, du, si) VALUES (5, (bigint) 1 + 2, -Infinity, -NaN, P0001-02-03T04:05:06, abs(-3))
INSERT INTO scalars (k, ts, b, vi, bl) VALUES (6, toTimestamp('2020-01-01') - 1h, blobAsBigint(0x0000000000000001), (int) 5, intAsBlob(1))
INSERT INTO scalars (k, db) VALUES (7, cast(1 AS double))
INSERT INTO scalars (k) VALUES (1.5 + 1)
INSERT INTO scalars (k) VALUES (1 / 0)
SELECT * FROM scalars WHERE k IN (4, 5, 6, 3 + 4)
SELECT k FROM scalars WHERE ts > currentTimestamp() - 100y AND ts < toTimestamp(now()) ALLOW FILTERING
SELECT 1 FROM scalars
SELECT to_date(ts), to_unix_timestamp(da), min_timeuuid(ts), blob_as_text(text_as_blob(tx)), toDate(tu) FROM scalars WHERE k = 1

-- Zero-length values
CREATE TABLE z (k int, c timestamp, n int, b boolean, i inet, s set<int>, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC)
INSERT INTO z (k, c, n, b, i) VALUES (1, '', blobAsInt(0x), blobAsBoolean(0x), '')
INSERT INTO z (k, c, n, b, s) VALUES (1, -5, -2147483648, false, {1})
INSERT INTO z JSON '{"k": 1, "c": "5", "n": ""}'
SELECT intAsBlob(n), booleanAsBlob(b), inetAsBlob(i), n + 1, cast(n AS text), toJson(n) FROM z
SELECT count(n), sum(n), avg(n), max(n) FROM z
SELECT c FROM z WHERE k = 1 AND c > ''
SELECT count(*) FROM z WHERE n < -2147483648 ALLOW FILTERING
SELECT JSON c, n FROM z
UPDATE z SET b = true WHERE k = 1 AND c = '' IF n = null
UPDATE z SET b = true WHERE k = 1 AND c = '' IF n < 0

-- Functions of a list of TTLs that holds nulls
SELECT collection_max(ttl(s)), collection_sum(ttl(s)), collection_avg(ttl(s)), collection_count(ttl(s)) FROM z WHERE k = 1 AND c = -5

-- Type hints
UPDATE z SET n = (int) (int) abs(-3) WHERE k = 1 AND c = -5
SELECT (int) n AS a, (varint) n AS b, (blob) n AS c FROM z WHERE k = 1 AND c = -5

-- View filters
CREATE TABLE y (k int, c int, d int, PRIMARY KEY (k, c, d))
CREATE MATERIALIZED VIEW y_slice AS SELECT * FROM y WHERE k IS NOT NULL AND (c, d) > (1, 1 + 1) PRIMARY KEY (k, d, c)
CREATE MATERIALIZED VIEW y_list AS SELECT * FROM y WHERE k = abs(-1) AND (c, d) IN ((1, 2), (2, 0)) PRIMARY KEY (k, d, c)
CREATE MATERIALIZED VIEW bad AS SELECT * FROM y WHERE k IS NOT NULL AND (d, c) > (1, 1) PRIMARY KEY (k, d, c)
INSERT INTO y (k, c, d) VALUES (1, 1, 2)
INSERT INTO y (k, c, d) VALUES (1, 1, 3)
INSERT INTO y (k, c, d) VALUES (1, 2, 0)
SELECT * FROM y_slice
SELECT * FROM y_list
