-- The answers are recorded with each fixture. A TTL is selected as its expiry time, in units of 10,000 seconds.
USE k;
CONSISTENCY SERIAL;
SELECT JSON * FROM all_types;
SELECT JSON * FROM all_types_by_double;
SELECT JSON * FROM parcels;
SELECT JSON route, id, writetime(carrier), writetime(depot), writetime(status), writetime(manifest), writetime(tags),
  writetime(events), writetime(scans), writetime(sender), writetime(receiver) FROM parcels;
SELECT JSON route, id, (ttl(depot) + toUnixTimestamp(currentTimestamp()) / 1000) / 10000 AS depot_expiry,
  (ttl(status) + toUnixTimestamp(currentTimestamp()) / 1000) / 10000 AS status_expiry,
  (ttl(manifest) + toUnixTimestamp(currentTimestamp()) / 1000) / 10000 AS manifest_expiry FROM parcels;
SELECT JSON (collection_max(ttl(tags)) + toUnixTimestamp(currentTimestamp()) / 1000) / 10000 AS tag_expiry FROM parcels
  WHERE route = 2 AND id = 2;
SELECT JSON * FROM by_depot WHERE depot IN ('alta', 'batch', 'bergen', 'expired', 'missed', 'oslo', 'unflushed');
SELECT JSON count(*) FROM by_depot;
SELECT JSON * FROM cold_by_status;
SELECT JSON * FROM by_sender WHERE route = 7 AND sender = {name: 'cy', email: 'cy@example.org'};
SELECT JSON * FROM by_sender WHERE route IN (1, 2, 3, 4, 5, 6, 8, 12);
SELECT JSON count(*) FROM by_sender;
SELECT JSON id, code, note, (ttl(code) + toUnixTimestamp(currentTimestamp()) / 1000) / 10000 AS expiry FROM codes;
SELECT JSON * FROM truncated;
SELECT JSON table_name, comment, default_time_to_live FROM system_schema.tables WHERE keyspace_name = 'k';
