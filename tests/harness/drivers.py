"""ADBC, connected to a `Site`."""


def adbc(cluster):
    from adbc_driver_flightsql import dbapi

    return dbapi.connect(f"grpc://{cluster.addresses[0]}", autocommit=True)
