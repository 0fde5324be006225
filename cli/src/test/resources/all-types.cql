CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
USE k;
CREATE TYPE address (street text, zip int);
CREATE TABLE all_types (
  partition int, position text, shared text STATIC, "=Mixed Case" text,
  c_ascii ascii, c_tinyint tinyint, c_smallint smallint, c_bigint bigint, c_varint varint, c_decimal decimal,
  c_float float, c_double double, c_boolean boolean, c_blob blob, c_uuid uuid, c_timeuuid timeuuid, c_inet inet,
  c_timestamp timestamp, c_date date, c_time time, c_duration duration,
  c_list list<text>, c_set set<double>, c_map map<timestamp, blob>, c_tuple tuple<int, text, date>,
  c_address address, c_frozen frozen<list<int>>, c_nested map<frozen<tuple<text, int>>, frozen<set<frozen<address>>>>,
  PRIMARY KEY (partition, position));

BEGIN UNLOGGED BATCH
  -- Only nulls; a partition with only a static value.
  INSERT INTO all_types (partition, position) VALUES (1, 'nulls');
  INSERT INTO all_types (partition, shared) VALUES (2, 'static; only');
APPLY BATCH;

INSERT INTO all_types (partition, position, shared, "=Mixed Case", c_ascii, c_blob, c_duration, c_list, c_tuple, c_frozen)
  VALUES (3, '', '', '', '', 0x, 0s, [''], (null, '', null), []);

INSERT INTO all_types (partition, position, "=Mixed Case", c_ascii, c_tinyint, c_smallint, c_bigint, c_varint, c_decimal,
    c_float, c_double, c_boolean, c_inet, c_timestamp, c_date, c_time, c_duration, c_set)
  VALUES (4, '=minimum', '''=a', 'NULL', -128, -32768, -9223372036854775808, -99999999999999999999999, -1.500E-400,
    -Infinity, -0.0, false, '0.0.0.0', -9223372036854775808, 0, 0, -1mo2d3ns, {-Infinity, 4.9E-324, NaN});

INSERT INTO all_types (partition, position, c_tinyint, c_smallint, c_bigint, c_varint, c_decimal, c_float, c_double,
    c_inet, c_timestamp, c_date, c_time, c_duration)
  VALUES (4, ' maximum ', 127, 32767, 9223372036854775807, 99999999999999999999999, 1E+400, 3.4028235E38, NaN,
    '2001:db8::1', 9223372036854775807, 4294967295, '23:59:59.999999999', 178956970y7mo2147483647d2562047h);

INSERT INTO all_types (partition, position, "=Mixed Case", c_decimal, c_double, c_boolean, c_blob, c_uuid, c_timeuuid,
    c_timestamp, c_date, c_list, c_map, c_tuple, c_address, c_frozen, c_nested)
  VALUES (5, 'Åsa 😀', 'a,"b"	c
d\n', 1.234, 1.234, true, 0x00ff, 123e4567-e89b-42d3-a456-426614174000, 123e4567-e89b-12d3-a456-426614174000,
    '2030-05-06 07:08:09.123', '0001-01-01', ['b', 'a', 'b', 'null', '"'], {0: 0x, '2030-05-06': 0x01},
    (1, 'it''s', '2030-05-06'), {street: '=1'}, [2, 1], {('a"', 1): {{street: '', zip: 1}, {zip: 2}}, ('', null): {}});
