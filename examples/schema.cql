CREATE KEYSPACE IF NOT EXISTS dispatch WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};

CREATE TABLE IF NOT EXISTS dispatch.shipments (id bigint PRIMARY KEY, driver text, depot text, due date);

CREATE MATERIALIZED VIEW IF NOT EXISTS dispatch.shipments_by_driver AS SELECT * FROM dispatch.shipments
  WHERE driver IS NOT NULL AND id IS NOT NULL PRIMARY KEY (driver, id);

CREATE TABLE IF NOT EXISTS dispatch.deliveries (id bigint PRIMARY KEY, status text, note text) WITH cdc = true;
