-- Values of each built-in type, and a function that changes random rows of whatever tables a schema has.
CREATE SCHEMA generator;

CREATE VIEW generator.sample (type, texts) AS VALUES
    ('bool'::regtype, ARRAY['t', 'f']),
    ('int2', ARRAY['-32768', '7', '32767']),
    ('int4', ARRAY['-2147483648', '0', '41']),
    ('int8', ARRAY['-9223372036854775808', '5', '9223372036854775807']),
    ('float4', ARRAY['0.5', 'NaN', '-Infinity', '-0']),
    ('float8', ARRAY['0.1', '1e308', 'NaN', '5e-324']),
    ('numeric', ARRAY['1.50', '-12345.678', 'NaN', '0']),
    ('money', ARRAY['-1234.56', '0']),
    ('text', ARRAY['', E'tab\t\\N\n"ü😀''', 'NULL']),
    ('varchar', ARRAY['', 'a b', 'Łódź']),
    ('bpchar', ARRAY['', 'x', 'é']),
    ('"char"', ARRAY['a', '\']),
    ('name', ARRAY['', 'Name']),
    ('bytea', ARRAY['', '\x005cff']),
    ('date', ARRAY['4713-01-01 BC', '2027-01-06', 'infinity']),
    ('time', ARRAY['24:00', '10:11:12.345678']),
    ('timetz', ARRAY['10:00+05:30', '00:00-15']),
    ('timestamp', ARRAY['-infinity', '2027-01-06 10:00:00.000123', '0001-01-01 BC']),
    ('timestamptz', ARRAY['infinity', '1969-12-31 23:59:59.999999+09']),
    ('interval', ARRAY['-178000000 years', '1 day -00:00:01', '0']),
    ('uuid', ARRAY['00000000-0000-0000-0000-000000000000', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11']),
    ('json', ARRAY['{"a": 1,  "a": 2}', 'null']),
    ('jsonb', ARRAY['{"b": 1e2, "a": [null]}', '"x"']),
    ('jsonpath', ARRAY['$.a[*] ? (@ > 1)', 'strict $']),
    ('xml', ARRAY['<a b="1">&amp;</a>', 'text']),
    ('inet', ARRAY['10.0.0.1', '::1/64']),
    ('cidr', ARRAY['10.0.0.1/32', '2001:db8::/32']),
    ('macaddr', ARRAY['08:00:2b:01:02:03']),
    ('macaddr8', ARRAY['08:00:2b:01:02:03:04:05']),
    ('bit', ARRAY['0', '1']),
    ('varbit', ARRAY['', '10110']),
    ('point', ARRAY['(1.5,-2)']),
    ('line', ARRAY['{1,2,3}']),
    ('lseg', ARRAY['[(0,0),(1,1)]']),
    ('box', ARRAY['(1,1),(0,0)', '(3,4),(1,2)']),
    ('path', ARRAY['[(0,0),(1,1)]', '((0,0),(1,1),(2,0))']),
    ('polygon', ARRAY['((0,0),(1,1),(2,0))']),
    ('circle', ARRAY['<(0,0),2>']),
    ('tsvector', ARRAY['', 'cold:1A chain:2']),
    ('tsquery', ARRAY['cold & !chain']),
    ('int4range', ARRAY['empty', '[1,5]']),
    ('int8range', ARRAY['(,9)']),
    ('numrange', ARRAY['(1.0,2.50]']),
    ('daterange', ARRAY['[2027-01-01,)']),
    ('tsrange', ARRAY['[2027-01-01,2027-01-02 10:00)']),
    ('tstzrange', ARRAY['[2027-01-01 00:00+09,infinity]']),
    ('int4multirange', ARRAY['{}', '{[1,2),[4,5)}']),
    ('int8multirange', ARRAY['{[1,2)}']),
    ('nummultirange', ARRAY['{[1.0,2)}']),
    ('datemultirange', ARRAY['{[2027-01-01,)}']),
    ('tsmultirange', ARRAY['{[2027-01-01,)}']),
    ('tstzmultirange', ARRAY['{[2027-01-01 00:00+09,)}']),
    ('oid', ARRAY['0', '4294967295']),
    ('regclass', ARRAY['pg_class']),
    ('regtype', ARRAY['int4']),
    ('regconfig', ARRAY['english']),
    ('tid', ARRAY['(1,2)']),
    ('xid', ARRAY['7']),
    ('xid8', ARRAY['18446744073709551615']),
    ('cid', ARRAY['3']),
    ('pg_lsn', ARRAY['16/B374D848']),
    ('pg_snapshot', ARRAY['10:20:10,14']);

-- Returns an expression of a column's type. One text in ten is stored out of line.
CREATE FUNCTION generator.format_value(type_oid oid) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    element_oid oid := (SELECT oid FROM pg_type WHERE oid = (SELECT typelem FROM pg_type WHERE oid = type_oid) AND typarray = type_oid);
    choices text[] := coalesce(
        (SELECT texts FROM generator.sample WHERE type = type_oid),
        ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = type_oid ORDER BY enumsortorder));
BEGIN
    RETURN CASE
        WHEN random() < 0.15 THEN 'NULL'
        WHEN element_oid IS NOT NULL THEN format('ARRAY[%s, %s]', generator.format_value(element_oid), generator.format_value(element_oid))
        WHEN type_oid = 'text'::regtype AND random() < 0.1
            THEN format('(SELECT string_agg(md5((i + %s)::text), '''') FROM generate_series(1, 150) i)', random())
        ELSE quote_literal(choices[1 + floor(random() * cardinality(choices))])
    END || '::' || format_type(type_oid, -1);
END $$;

CREATE FUNCTION generator.change_rows(schema_name text, seed float8, change_count int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    relation regclass;
    names text[];
    expressions text[];
    row_id int;
    day int;
    choice float8;
BEGIN
    PERFORM setseed(seed);
    FOR change_index IN 1..change_count LOOP
        SELECT oid INTO relation FROM (
            SELECT c.oid FROM pg_depend d JOIN pg_class c ON c.oid = d.objid
            WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid = schema_name::regnamespace
              AND d.classid = 'pg_class'::regclass AND relkind IN ('r', 'p') AND NOT relispartition AND relname NOT LIKE 'day%'
            ORDER BY relname) tables ORDER BY random() LIMIT 1;
        EXIT WHEN relation IS NULL;
        SELECT array_agg(attname), array_agg(expression) INTO names, expressions FROM (
            SELECT attname::text, generator.format_value(atttypid) AS expression FROM pg_attribute
            WHERE attrelid = relation AND attnum > 0 AND attname LIKE 'c%' AND attgenerated = '' ORDER BY random()) columns;
        row_id := floor(random() * 8);
        day := floor(random() * 6);
        choice := random();
        BEGIN
            EXECUTE CASE
                WHEN choice < 0.6 OR names IS NULL THEN format('INSERT INTO %s (%s) VALUES (%s)', relation,
                    array_to_string(ARRAY['id', 'day'] || names, ', '), array_to_string(ARRAY[row_id, day]::text[] || expressions, ', '))
                WHEN choice < 0.8 THEN format('UPDATE %s SET %s = %s WHERE id %% 3 = %s', relation, names[1], expressions[1], row_id % 3)
                WHEN choice < 0.92 THEN format('UPDATE %s SET id = id + 8, day = %s WHERE id = %s', relation, day, row_id)
                ELSE format('DELETE FROM %s WHERE id = %s', relation, row_id)
            END;
        -- A repeated key, a missing partition, key column or replica identity, or an enum value that this transaction added.
        EXCEPTION WHEN integrity_constraint_violation OR object_not_in_prerequisite_state OR invalid_column_reference OR undefined_column THEN
        END;
    END LOOP;
END $$;
