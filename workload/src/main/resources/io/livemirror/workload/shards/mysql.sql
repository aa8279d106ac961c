-- The tables and transactions of postgres.sql. A blank line separates the statements.
CREATE TABLE parcel (
    parcel_id bigint PRIMARY KEY, tracking_code varchar(20) NOT NULL, order_id bigint NOT NULL, hub_id int NOT NULL,
    status varchar(20) NOT NULL, service_level varchar(20) NOT NULL, weight_kg decimal(7,3) NOT NULL, declared_value decimal(10,2),
    postal_code varchar(10) NOT NULL, is_fragile bit(1) NOT NULL, scan_count int NOT NULL, created_at timestamp(6) NOT NULL,
    updated_at timestamp(6) NOT NULL, promised_date date)

CREATE TABLE scan_event (
    parcel_id bigint, scan_number int, hub_id int NOT NULL, scanned_at timestamp(6) NOT NULL, PRIMARY KEY (parcel_id, scan_number))

CREATE TABLE hub_load (hub_id int PRIMARY KEY, parcel_count bigint NOT NULL, weight_kg decimal(15,3) NOT NULL)

CREATE TABLE marker (id int PRIMARY KEY, number bigint NOT NULL, written_at timestamp(6) NOT NULL)

INSERT INTO marker VALUES (1, 0, now(6))

-- DELETE returns no row, so a parcel's weight is a hash of its id.
CREATE PROCEDURE preload(writer bigint, parcel_count int)
BEGIN
    SET cte_max_recursion_depth = parcel_count + 100;
    INSERT INTO parcel
    WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < parcel_count)
    SELECT (writer << 40) + i, concat('LM', hex(rand() * 1e15)), rand() * 1e9, writer * 100 + floor(rand() * 100),
           elt(1 + floor(rand() * 6), 'created', 'in_transit', 'at_hub', 'out_for_delivery', 'delivered', 'stuck'), 'standard',
           crc32((writer << 40) + i) % 30000 * 0.001, if(rand() < 0.4, round(rand() * 900, 2), NULL), floor(10000 + rand() * 89999),
           rand() < 0.1, 0, now(6) - INTERVAL rand() * 777600 SECOND, now(6), current_date + INTERVAL i % 5 DAY
    FROM n WHERE i > 0;
    INSERT INTO hub_load
    WITH RECURSIVE hub (hub_id) AS (SELECT writer * 100 UNION ALL SELECT hub_id + 1 FROM hub WHERE hub_id % 100 < 99)
    SELECT hub_id, coalesce(row_count, 0), coalesce(total_kg, 0)
    FROM hub LEFT JOIN (SELECT hub_id, count(*) AS row_count, sum(weight_kg) AS total_kg FROM parcel GROUP BY 1) totals USING (hub_id);
END

CREATE PROCEDURE write_changes(writer bigint, preloaded_count int, start_seconds double, transaction_rate double, end_seconds double,
                               OUT transaction_count bigint)
BEGIN
    DECLARE oldest_id bigint DEFAULT (writer << 40) + 1;
    DECLARE newest_id bigint DEFAULT (writer << 40) + preloaded_count;
    DECLARE updated_id, hub bigint;
    DECLARE added_kg decimal(7,3);
    SET transaction_count = 0;
    WHILE @@timestamp < end_seconds DO
        IF transaction_count >= (@@timestamp - start_seconds) * transaction_rate THEN
            DO sleep(0.001);
        ELSE
            SET transaction_count = transaction_count + 1, newest_id = newest_id + 1, hub = writer * 100 + floor(100 * pow(rand(), 3)),
                added_kg = crc32(newest_id) % 30000 * 0.001, updated_id = newest_id - floor((newest_id - oldest_id) * pow(rand(), 3));
            INSERT INTO parcel VALUES (
                newest_id, concat('LM', hex(rand() * 1e15)), rand() * 1e9, hub, 'created', 'standard', added_kg,
                if(rand() < 0.4, round(rand() * 900, 2), NULL), floor(10000 + rand() * 89999), rand() < 0.1, 0,
                now(6), now(6), current_date + INTERVAL 3 DAY);
            UPDATE parcel SET scan_count = scan_count + 1, updated_at = now(6),
                status = elt(1 + floor(rand() * 6), 'created', 'in_transit', 'at_hub', 'out_for_delivery', 'delivered', 'stuck')
            WHERE parcel_id = updated_id;
            IF transaction_count % 5 = 0 THEN
                INSERT INTO scan_event VALUES (newest_id, 1, hub, now(6));
            ELSE
                DELETE FROM parcel WHERE parcel_id = oldest_id;
                SET added_kg = added_kg - crc32(oldest_id) % 30000 * 0.001, oldest_id = oldest_id + 1;
            END IF;
            UPDATE hub_load SET parcel_count = parcel_count + (transaction_count % 5 = 0), weight_kg = weight_kg + added_kg WHERE hub_id = hub;
            COMMIT;
        END IF;
    END WHILE;
END
