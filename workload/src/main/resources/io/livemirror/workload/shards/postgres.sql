CREATE SCHEMA livemirror_bench;
SET search_path = livemirror_bench;

CREATE TABLE parcel (
    parcel_id bigint PRIMARY KEY, tracking_code text NOT NULL, order_id bigint NOT NULL, hub_id int NOT NULL,
    status text NOT NULL, service_level text NOT NULL, weight_kg numeric(7,3) NOT NULL, declared_value numeric(10,2),
    postal_code text NOT NULL, is_fragile boolean NOT NULL, scan_count int NOT NULL, created_at timestamptz NOT NULL,
    updated_at timestamptz NOT NULL, promised_date date) WITH (fillfactor = 80);
CREATE TABLE scan_event (
    parcel_id bigint, scan_number int, hub_id int NOT NULL, scanned_at timestamptz NOT NULL, PRIMARY KEY (parcel_id, scan_number));
CREATE TABLE hub_load (hub_id int PRIMARY KEY, parcel_count bigint NOT NULL, weight_kg numeric(15,3) NOT NULL) WITH (fillfactor = 10);
CREATE TABLE marker (id int PRIMARY KEY, number bigint NOT NULL, written_at timestamptz NOT NULL);
INSERT INTO marker VALUES (1, 0, now());

CREATE FUNCTION choose_status() RETURNS text LANGUAGE sql
    RETURN (ARRAY['created', 'in_transit', 'at_hub', 'out_for_delivery', 'delivered', 'stuck'])[1 + floor(random() * 6)::int];

-- Each writer has its own range of parcels and hubs, so that writers never wait for each other.
CREATE PROCEDURE preload(writer int, row_count int) LANGUAGE sql AS $$
    INSERT INTO parcel
    SELECT (writer::int8 << 40) + i, 'LM' || to_hex((random() * 1e15)::int8), (random() * 1e9)::int8, writer * 100 + floor(random() * 100),
           choose_status(), 'standard', random() * 30, CASE WHEN random() < 0.4 THEN random() * 900 END,
           (10000 + random() * 89999)::int, random() < 0.1, 0, now() - random() * interval '9 days', now(), current_date + i % 5
    FROM generate_series(1, row_count) i;
    INSERT INTO hub_load SELECT hub_id, count(parcel_id), coalesce(sum(weight_kg), 0)
    FROM generate_series(writer * 100, writer * 100 + 99) hub_id LEFT JOIN parcel USING (hub_id) GROUP BY 1;
$$;

-- Commits transactions of 4 changes on a fixed schedule: 30% inserts, 50% updates and 20% deletes. Each keeps the sums
-- of hub_load equal to the count and the weight of all parcels.
CREATE PROCEDURE write_changes(writer int, row_count int, start_seconds float8, transaction_rate float8, end_seconds float8,
                               OUT transaction_count int8) LANGUAGE plpgsql AS $$
DECLARE
    oldest_id int8 := (writer::int8 << 40) + 1;
    newest_id int8 := (writer::int8 << 40) + row_count;
    current_seconds float8;
    hub int;
    added_kg numeric(7,3);
    removed_kg numeric(7,3);
BEGIN
    transaction_count := 0;
    LOOP
        current_seconds := date_part('epoch', clock_timestamp());
        EXIT WHEN current_seconds >= end_seconds;
        IF transaction_count >= (current_seconds - start_seconds) * transaction_rate THEN
            PERFORM pg_sleep(0.001);
            CONTINUE;
        END IF;
        transaction_count := transaction_count + 1;
        newest_id := newest_id + 1;
        hub := writer * 100 + floor(100 * random() ^ 3);
        added_kg := (random() * 30000)::int * 0.001;
        INSERT INTO parcel VALUES (
            newest_id, 'LM' || to_hex((random() * 1e15)::int8), (random() * 1e9)::int8, hub, 'created', 'standard', added_kg,
            CASE WHEN random() < 0.4 THEN (random() * 90000)::int * 0.01 END, (10000 + random() * 89999)::int, random() < 0.1, 0,
            now(), now(), current_date + 3);
        UPDATE parcel SET status = choose_status(), scan_count = scan_count + 1, updated_at = now()
        WHERE parcel_id = (SELECT newest_id - floor((newest_id - oldest_id) * random() ^ 3)::int8);
        IF transaction_count % 5 = 0 THEN
            removed_kg := 0;
            INSERT INTO scan_event VALUES (newest_id, 1, hub, now());
        ELSE
            DELETE FROM parcel WHERE parcel_id = oldest_id RETURNING weight_kg INTO removed_kg;
            oldest_id := oldest_id + 1;
        END IF;
        UPDATE hub_load SET parcel_count = parcel_count + (transaction_count % 5 = 0)::int, weight_kg = weight_kg + added_kg - removed_kg
        WHERE hub_id = hub;
        COMMIT;
    END LOOP;
END $$;

CREATE PUBLICATION livemirror_bench FOR TABLE parcel, scan_event, hub_load, marker;
