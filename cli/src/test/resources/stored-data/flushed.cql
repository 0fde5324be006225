-- Written before a clean restart, so these rows are in the stores' files. Follows ../all-types.cql.
-- The generator replaces @LARGE@ with 2,000 characters.
USE k;
CREATE MATERIALIZED VIEW all_types_by_double AS SELECT c_decimal, c_list, c_map, c_address, c_nested FROM all_types
  WHERE c_double IS NOT NULL PRIMARY KEY (c_double, partition, position);

CREATE TYPE contact (name text, phone text);
CREATE TABLE parcels (route int, id int, carrier text STATIC, depot text, status text, manifest text, tags set<text>,
  events list<text>, scans map<text, int>, sender frozen<contact>, receiver contact, obsolete int,
  PRIMARY KEY (route, id)) WITH CLUSTERING ORDER BY (id DESC) AND comment = 'fixture';
CREATE MATERIALIZED VIEW by_depot AS SELECT status, manifest, tags, receiver FROM parcels
  WHERE depot IS NOT NULL PRIMARY KEY (depot, route, id) WITH buckets = 4;
CREATE MATERIALIZED VIEW cold_by_status AS SELECT depot FROM parcels
  WHERE status IS NOT NULL AND tags CONTAINS 'cold' PRIMARY KEY (status, id, route) WITH max_staleness = '20s';
CREATE MATERIALIZED VIEW by_sender AS SELECT depot FROM parcels
  WHERE sender IS NOT NULL PRIMARY KEY (route, sender, id);
CREATE TABLE codes (id int PRIMARY KEY, code text) WITH default_time_to_live = 600000000;
CREATE TABLE truncated (id int PRIMARY KEY, manifest text);
CREATE TABLE dropped (id int PRIMARY KEY, manifest text);

UPDATE parcels SET carrier = 'north', depot = 'oslo', status = 'booked', manifest = 'first @LARGE@', tags = {'cold'},
  events = ['booked'], scans = {'oslo': 1}, sender = {name: 'ana'}, receiver = {name: 'bo', phone: '1'}, obsolete = 1
  WHERE route IN (1, 2, 3, 4, 5, 6, 7, 8) AND id IN (1, 2, 3, 4);
UPDATE parcels USING TTL 630000000 SET depot = 'bergen', tags = tags + {'fragile'} WHERE route IN (2, 3) AND id = 1;
UPDATE parcels USING TTL 620000000 SET manifest = 'expiring @LARGE@', tags = tags + {'cold'} WHERE route = 2 AND id = 2;
INSERT INTO parcels (route, id, depot) VALUES (9, 1, 'alta') USING TIMESTAMP 1000;
INSERT INTO parcels (route, id, depot) VALUES (9, 2, 'expired') USING TTL 1;
INSERT INTO parcels (route, carrier) VALUES (10, 'static only');
DELETE FROM parcels WHERE route = 4;
DELETE FROM parcels WHERE route = 5 AND id > 1 AND id <= 3;
DELETE FROM parcels WHERE route = 6 AND id = 1;
DELETE manifest, scans['oslo'], receiver.phone FROM parcels WHERE route = 6 AND id = 2;
DELETE FROM parcels USING TIMESTAMP 4000000000000000 WHERE route = 11 AND id = 1;
INSERT INTO codes (id, code) VALUES (1, 'default TTL');
INSERT INTO codes (id, code) VALUES (2, 'no TTL') USING TTL 0;
INSERT INTO truncated (id, manifest) VALUES (1, '@LARGE@');
INSERT INTO dropped (id, manifest) VALUES (1, '@LARGE@');

-- A write that is not applied leaves its outcome in the change log, and in the checkpoint of the next schema change.
INSERT INTO codes (id, code) VALUES (1, 'not applied') IF NOT EXISTS;
UPDATE parcels SET status = 'not applied' WHERE route = 1 AND id = 1 IF status = 'lost';

ALTER TYPE contact ADD email text;
ALTER TABLE parcels DROP obsolete;
ALTER TABLE parcels ADD weight int;
UPDATE parcels SET sender = {name: 'cy', email: 'cy@example.org'}, receiver.email = 'bo@example.org', weight = 5
  WHERE route = 7 AND id = 1;
UPDATE parcels SET sender = {name: 'ana'} WHERE route = 7 AND id = 2;
TRUNCATE truncated;
DROP TABLE dropped;

CREATE ROLE reader WITH PASSWORD = 'reader-password' AND LOGIN = true;
GRANT SELECT ON KEYSPACE k TO reader;
