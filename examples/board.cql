CREATE KEYSPACE IF NOT EXISTS dispatch WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};

CREATE TABLE IF NOT EXISTS dispatch.parcels (id bigint PRIMARY KEY, depot text, status text, grams int);

CREATE MATERIALIZED VIEW IF NOT EXISTS dispatch.board AS SELECT * FROM dispatch.parcels
  WHERE depot IS NOT NULL PRIMARY KEY (depot, id);

CREATE MATERIALIZED VIEW IF NOT EXISTS dispatch.totals AS SELECT depot, status, count(*) AS parcels, sum(grams) AS total_grams
  FROM dispatch.parcels WHERE depot IS NOT NULL GROUP BY depot, status PRIMARY KEY (depot, status);
