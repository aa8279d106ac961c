CREATE SCHEMA sales;
CREATE TABLE parcel (
    parcel_id bigint PRIMARY KEY, status text NOT NULL, code varchar(12), zone char(3), weight_kg numeric(7,3),
    priority integer DEFAULT 5, note text DEFAULT 'it''s', fragile boolean DEFAULT false, length_m real,
    price double precision, shelf smallint, due date, cutoff time, packed_at timestamp(3), updated_at timestamptz,
    transit interval, token uuid, label bytea, raw json, details jsonb, total numeric);
CREATE TABLE sales."Order Line" (order_id integer, "Line" smallint, amount numeric(10,2), PRIMARY KEY (order_id, "Line"));
CREATE INDEX ON parcel (status, due);
CREATE VIEW stuck_parcel AS SELECT parcel_id, weight_kg FROM parcel WHERE status = 'stuck';
CREATE USER analyst;
GRANT SELECT (parcel_id, status) ON parcel TO analyst;
ALTER ROLE analyst SET statement_timeout = '5s';
