"""What dbt asks of an adapter in Python. The statements that build models are in the macros."""

from dataclasses import dataclass
from decimal import Decimal
from multiprocessing.context import SpawnContext
from typing import TYPE_CHECKING, Any

import pyarrow
from dbt.adapters.base import BaseRelation, available
from dbt.adapters.base.impl import ConstraintSupport
from dbt.adapters.sql import SQLAdapter
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.contracts.metadata import CatalogTable, ColumnMetadata, TableMetadata
from dbt_common.exceptions import DbtDatabaseError

from . import retries
from .columns import ReweaveColumn, sql_type
from .connections import ReweaveConnectionManager

if TYPE_CHECKING:
    import agate


@dataclass(frozen=True, eq=False, repr=False)
class ReweaveRelation(BaseRelation):
    # Under `--empty` and in a microbatch, dbt's alias would clash with the one that the model gives.
    require_alias: bool = False


@dataclass(frozen=True, eq=False, repr=False)
class Subquery(ReweaveRelation):
    """Stands where dbt's macros expect a temporary table, so that a model's rows are written only once."""

    sql: str = ""

    def render(self) -> str:
        return f"(\n{self.sql}\n)"


class ReweaveAdapter(SQLAdapter):
    ConnectionManager = ReweaveConnectionManager
    Relation = ReweaveRelation
    Column = ReweaveColumn
    CONSTRAINT_SUPPORT = dict.fromkeys(ConstraintType, ConstraintSupport.NOT_SUPPORTED)

    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        super().__init__(config, mp_context)
        # dbt would not look here for a package's macros, and the default `deduplicate` drops rows that have a NULL.
        # An order that the project gives comes first, and wins.
        order = {"macro_namespace": "dbt_utils", "search_order": [config.project_name, "dbt", "dbt_utils"]}
        config.dispatch = [*config.dispatch, order]
        retries.note_first_invocation()

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "merge", "delete+insert", "insert_overwrite", "microbatch"]

    @available
    def lasting_job_id(self, relation: BaseRelation, batch: str) -> str:
        """The same in a command and in all its retries."""
        return retries.lasting_id(self.connections.get_thread_connection().handle, f"{relation.render()} {batch}")

    @available
    def give_next_job_id(self, job_id: str | None) -> None:
        self.connections.get_thread_connection().handle.next_job_id = job_id

    @available
    def settle_earlier_try(self, job_id: str, relation: BaseRelation) -> bool:
        """Returns whether that has written the rows."""
        session = self.connections.get_thread_connection().handle
        with self.connections.exception_handler(job_id):
            return retries.is_retry() and retries.settle(session, job_id, relation.render())

    @available
    def subquery(self, sql: str) -> Subquery:
        return Subquery.create(identifier="subquery", sql=sql)

    def get_columns_in_relation(self, relation: BaseRelation) -> list[ReweaveColumn]:
        try:
            _, cursor = self.connections.add_select_query(f"describe {relation.render()}")
        except DbtDatabaseError as error:
            # Macros ask about models that have not been built yet.
            if error.msg.startswith("there is no table named") and not isinstance(relation, Subquery):
                return []
            raise
        return [ReweaveColumn.from_arrow(name, arrow) for name, arrow, *_ in cursor.fetchall()]

    @available.parse_list
    def get_column_schema_from_query(self, sql: str) -> list[ReweaveColumn]:
        """Contracts compare `dtype`, so here that has a decimal's size."""
        return [ReweaveColumn(it.name, it.data_type) for it in self.get_columns_in_relation(self.subquery(sql))]

    def expand_column_types(self, goal: BaseRelation, current: BaseRelation) -> None:
        """Text has no length to widen."""

    @available
    def with_sql_types(self, catalog: "agate.Table") -> "agate.Table":
        import agate

        in_sql = agate.Formula(agate.Text(), lambda row: sql_type(row["column_type"]))
        return catalog.compute([("column_type", in_sql)], replace=True)

    def get_catalog_for_single_relation(self, relation: BaseRelation) -> CatalogTable | None:
        numbered = enumerate(self.get_columns_in_relation(relation), 1)
        columns = {it.name: ColumnMetadata(type=it.data_type, index=index, name=it.name) for index, it in numbered}
        kind = "VIEW" if relation.is_view else "BASE TABLE"
        table = TableMetadata(type=kind, database=relation.database, schema=relation.schema, name=relation.identifier)
        return CatalogTable(metadata=table, columns=columns, stats={}) if columns else None

    def standardize_grants_dict(self, grants_table: "agate.Table") -> dict[str, list[str]]:
        granted = grants_table.where(lambda row: row["privilege"] != "OWNER")
        return super().standardize_grants_dict(granted.rename({"privilege": "privilege_type"}))

    @classmethod
    def convert_number_type(cls, agate_table: "agate.Table", col_idx: int) -> str:
        return "bigint" if super().convert_number_type(agate_table, col_idx) == "integer" else "double"

    @classmethod
    def convert_integer_type(cls, agate_table: "agate.Table", col_idx: int) -> str:
        return "bigint"

    @available
    def frame_of_text(self, seed: "agate.Table") -> pyarrow.Table:
        """A seed's values as text, in `column1` and so on. The engine casts them, since it knows every type."""
        columns = (pyarrow.array(map(_text, column), pyarrow.large_string()) for column in seed.columns)
        return pyarrow.table({f"column{number}": column for number, column in enumerate(columns, 1)})


def _text(value: object) -> str | None:
    if value is None:
        return None
    return format(value, "f") if isinstance(value, Decimal) else str(value)
