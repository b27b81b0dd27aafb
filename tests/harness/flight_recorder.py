"""A Flight SQL server that is not ours. It asks for a parameter of any type, and records what a driver then sends."""

import re

import pyarrow as pa
import pyarrow.flight

PREPARED = b"type.googleapis.com/arrow.flight.protocol.sql.ActionCreatePreparedStatementResult"
BEGUN = b"type.googleapis.com/arrow.flight.protocol.sql.ActionBeginTransactionResult"
ROLLBACK = b"\x10\x02"
ONE_ROW_CHANGED = b"\x08\x01"
ROWS = pa.schema([("n", pa.int64())])


def message(*fields):
    """A protocol buffer whose fields 1, 2 and so on hold these bytes, each of under 16 KiB."""
    heads = (bytes([number << 3 | 2, len(it) & 127 | 128, len(it) >> 7]) for number, it in enumerate(fields, 1))
    return b"".join(head + field for head, field in zip(heads, fields, strict=True))


class FlightRecorder(pyarrow.flight.FlightServerBase):
    """The statement `@name` or `@name 3` has one parameter of the type `types[name]`, or none if that is `None`.

    One whose name begins with `update` has no rows.
    """

    def __init__(self, types):
        super().__init__("grpc://127.0.0.1:0")
        self.types = types
        # Each call that prepares, binds or runs: its kind, its statement, and all the data that came with it.
        self.calls = []
        # The type of every action, such as one that ends a transaction.
        self.actions = []
        self.put_commands = []

    def record(self, kind, body, data=None):
        statement = re.search(rb"@(\w+( \d+)?)", body)[1].decode()
        self.calls.append((kind, statement, data))
        return statement

    def do_action(self, context, action):
        self.actions.append(action.type)
        if action.type == "CreatePreparedStatement":
            statement = self.record("prepare", action.body.to_pybytes())
            kind = self.types[statement.split()[0]]
            rows = pa.schema([]) if statement.startswith("update") else ROWS
            schemas = (it.serialize().to_pybytes() for it in (rows, pa.schema([] if kind is None else [("$1", kind)])))
            yield message(PREPARED, message(f"@{statement}".encode(), *schemas))

    def do_put(self, context, descriptor, reader, writer):
        self.put_commands.append(descriptor.command)
        batches = [(it.data.schema.serialize(), it.data.serialize(), it.app_metadata) for it in reader]
        if self.record("bind", descriptor.command, batches).startswith("update"):
            writer.write(pa.py_buffer(ONE_ROW_CHANGED))

    def get_flight_info(self, context, descriptor):
        if b"CommandPreparedStatementQuery" not in descriptor.command:
            raise NotImplementedError
        self.record("run", descriptor.command)
        return pyarrow.flight.FlightInfo(ROWS, descriptor, [pyarrow.flight.FlightEndpoint(b"rows", [])], 0, 0)

    def do_get(self, context, ticket):
        return pyarrow.flight.RecordBatchStream(pa.table({"n": [1]}))


class TransactionRecorder(FlightRecorder):
    """It claims to have transactions, so that it can refuse each rollback."""

    def get_flight_info(self, context, descriptor):
        if b"CommandGetSqlInfo" not in descriptor.command:
            return super().get_flight_info(context, descriptor)
        return pyarrow.flight.FlightInfo(ROWS, descriptor, [pyarrow.flight.FlightEndpoint(b"facts", [])], 0, 0)

    def do_get(self, context, ticket):
        if ticket.ticket != b"facts":
            return super().do_get(context, ticket)
        members = [*(pa.array([], it) for it in ("string", "bool", "int64")), pa.array([1], "int32")]
        value = pa.UnionArray.from_dense(pa.array([3], "int8"), pa.array([0], "int32"), members)
        return pyarrow.flight.RecordBatchStream(pa.table({"info_name": pa.array([8], "uint32"), "value": value}))

    def do_action(self, context, action):
        yield from super().do_action(context, action)
        if action.type == "BeginTransaction":
            yield message(BEGUN, message(b"id"))
        if action.type == "EndTransaction" and action.body.to_pybytes().endswith(ROLLBACK):
            raise pyarrow.flight.FlightServerError("each statement has committed already")
