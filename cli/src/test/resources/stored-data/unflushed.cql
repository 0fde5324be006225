-- Written to all three nodes shortly before SIGKILL, so these rows are only in the Raft logs.
USE k;
UPDATE parcels SET depot = 'unflushed', manifest = 'second @LARGE@', events = events + ['moved'], scans['bodo'] = 2
  WHERE route IN (1, 2, 8) AND id IN (3, 5);
UPDATE parcels SET tags = tags - {'cold'}, events[0] = 'replaced' WHERE route = 1 AND id = 1;
UPDATE parcels USING TTL 610000000 SET status = 'held' WHERE route = 3 AND id = 2;
UPDATE parcels SET status = 'loaded' WHERE route = 1 AND id = 2 IF status = 'booked';
UPDATE parcels SET status = 'not applied' WHERE route = 1 AND id = 2 IF status = 'booked';
INSERT INTO parcels (route, id, depot, sender) VALUES (12, 1, 'alta', {name: 'ana'}) IF NOT EXISTS;
DELETE FROM parcels WHERE route = 8 AND id < 3;
BEGIN BATCH
  UPDATE parcels SET carrier = 'south', events = events + ['batch'] WHERE route = 3 AND id = 3;
  UPDATE parcels SET depot = 'batch' WHERE route = 7 AND id = 3;
  INSERT INTO codes (id, code) VALUES (3, 'batch');
APPLY BATCH;
ALTER TABLE codes ADD note text;
UPDATE codes SET note = 'added column' WHERE id = 1;
INSERT INTO truncated (id, manifest) VALUES (2, 'after TRUNCATE');
