-- Written while node 3 is down, which must get these rows from the logs of the others.
USE k;
UPDATE parcels SET depot = 'missed', events = events + ['missed'] WHERE route IN (1, 2, 3, 7) AND id = 4;
DELETE FROM parcels WHERE route = 6 AND id = 4;
