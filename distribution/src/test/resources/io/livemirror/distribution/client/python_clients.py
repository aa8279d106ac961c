"""Prints what psycopg, SQLAlchemy and pandas read from the server at the URL in the first argument."""

import datetime
import decimal
import sys
import threading
import uuid

import pandas
import psycopg
import sqlalchemy
from psycopg.types import TypeInfo

URL = sys.argv[1]
ALL_PARCELS = "SELECT * FROM parcel ORDER BY parcel_id"


def print_values(connection):
    for binary in (False, True):
        cursor = connection.execute(ALL_PARCELS, binary=binary)
        print([(column.name, column.type_display) for column in cursor.description], cursor.fetchall())
    parameters = [7, 2**40, 1.5, decimal.Decimal("-1.10"), "ü", b"\0", True, None, uuid.UUID(int=1), [1, 2],
                  datetime.date(2027, 1, 6), datetime.timedelta(days=1, seconds=2), datetime.time(1, 2),
                  datetime.datetime(2027, 1, 6, tzinfo=datetime.timezone.utc)]
    for placeholder in ("%t", "%b"):
        print([connection.execute(f"SELECT {placeholder}", [value]).fetchone() for value in parameters])
    # The sixth execution uses a named statement.
    print([connection.execute("SELECT status FROM parcel WHERE parcel_id = %s", [key]).fetchone() for key in range(8)])
    print(connection.execute("SELECT count(*) FROM parcel WHERE parcel_id = ANY(%s)", [[1, 3]]).fetchone())
    print(TypeInfo.fetch(connection, "jsonb"), TypeInfo.fetch(connection, "hstore"))


def print_streams(connection):
    with connection.cursor("server_side") as cursor:
        cursor.itersize = 2
        print(list(cursor.execute("SELECT parcel_id FROM parcel WHERE parcel_id >= %s ORDER BY 1", [1])))
    with connection.cursor().copy("COPY (SELECT parcel_id, note FROM parcel ORDER BY 1) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int8", "text"])
        print(list(copy.rows()))
    with connection.pipeline():
        cursors = [connection.execute("SELECT %s + 1", [value]) for value in range(3)]
    print([cursor.fetchone() for cursor in cursors])


def print_errors(connection):
    try:
        with connection.transaction():
            connection.execute("SELECT missing FROM parcel")
    except psycopg.Error as error:
        print(type(error).__name__, error.diag.statement_position, connection.info.transaction_status.name)
    finished = threading.Event()

    def cancel_until_finished():
        while not finished.wait(0.1):
            connection.cancel_safe()

    canceller = threading.Thread(target=cancel_until_finished)
    canceller.start()
    try:
        connection.execute("SELECT pg_sleep(600)")
    except psycopg.Error as error:
        print(type(error).__name__, connection.info.transaction_status.name)
    finished.set()
    canceller.join()
    connection.rollback()


def print_reflection(engine):
    inspector = sqlalchemy.inspect(engine)
    print(inspector.get_table_names(), inspector.get_view_names(), inspector.has_table("missing"))
    print("sales" in inspector.get_schema_names())
    for table, schema in (("parcel", None), ("Order Line", "sales"), ("stuck_parcel", None)):
        print(inspector.get_columns(table, schema), inspector.get_pk_constraint(table, schema))
        print(inspector.get_indexes(table, schema), inspector.get_foreign_keys(table, schema),
              inspector.get_unique_constraints(table, schema), inspector.get_check_constraints(table, schema))
    parcel = sqlalchemy.Table("parcel", sqlalchemy.MetaData(), autoload_with=engine)
    query = (sqlalchemy.select(parcel.c.status, sqlalchemy.func.sum(parcel.c.weight_kg))
             .where(parcel.c.status.in_(["stuck", "lost"])).group_by(parcel.c.status).limit(5))
    with engine.connect().execution_options(isolation_level="REPEATABLE READ", stream_results=True) as connection:
        print(connection.execute(query).all())


def print_frames(engine):
    for frame in (pandas.read_sql(ALL_PARCELS, engine), pandas.read_sql_table("parcel", engine).sort_values("parcel_id")):
        print(frame.dtypes.to_dict(), frame.to_csv(index=False))


def print_uploads(engine):
    frame = pandas.DataFrame({"hub_id": [1, 2, 3], "Share": [0.5, None, 2.25], "note": ["ü", None, "it's"], "is_open": [True, False, True],
                              "opened_at": pandas.to_datetime(["2027-01-06 10:00", None, "1969-12-31 23:59"], utc=True)})
    with engine.connect() as connection:
        connection.exec_driver_sql("CREATE ROLE modeler; CREATE SCHEMA AUTHORIZATION modeler; SET ROLE modeler")
        connection.commit()
        for options in ({}, {"if_exists": "append", "method": "multi"}, {"if_exists": "replace", "index": False, "chunksize": 2}):
            frame.to_sql("upload", connection, schema="modeler", **options)
            connection.commit()
            saved_frame = pandas.read_sql_table("upload", connection, schema="modeler")
            print(saved_frame.dtypes.to_dict(), saved_frame.sort_values("hub_id").to_csv(index=False))
        connection.exec_driver_sql("RESET ROLE; DROP SCHEMA modeler CASCADE; DROP ROLE modeler")
        connection.commit()


with psycopg.connect(URL) as session:
    print_values(session)
    print_streams(session)
    print_errors(session)
sql_engine = sqlalchemy.create_engine(URL.replace("postgresql:", "postgresql+psycopg:"))
print_reflection(sql_engine)
print_frames(sql_engine)
print_uploads(sql_engine)
