"""Some cases of dbt's other suites, for the macros that the basic and incremental ones do not reach."""

from dbt.tests.adapter.empty import test_empty
from dbt.tests.adapter.relations import test_changing_relation_type
from dbt.tests.adapter.simple_snapshot import new_record_dbt_valid_to_current, test_various_configs
from dbt.tests.adapter.store_test_failures_tests import basic
from dbt.tests.adapter.unit_testing import test_case_insensitivity
from dbt.tests.adapter.utils import (
    test_current_timestamp,
    test_date,
    test_date_spine,
    test_dateadd,
    test_datediff,
    test_equals,
    test_listagg,
    test_safe_cast,
)


class TestDate(test_date.BaseDate):
    pass


class TestDateAdd(test_dateadd.BaseDateAdd):
    pass


class TestDateDiff(test_datediff.BaseDateDiff):
    pass


class TestDateSpine(test_date_spine.BaseDateSpine):
    pass


class TestEquals(test_equals.BaseEquals):
    pass


class TestListagg(test_listagg.BaseListagg):
    pass


class TestSafeCast(test_safe_cast.BaseSafeCast):
    pass


class TestCurrentTimestampAware(test_current_timestamp.BaseCurrentTimestampAware):
    pass


class TestEmptyInlineSourceRef(test_empty.BaseTestEmptyInlineSourceRef):
    pass


class TestChangeRelationTypeValidator(test_changing_relation_type.BaseChangeRelationTypeValidator):
    pass


class TestUnitTestCaseInsensivity(test_case_insensitivity.BaseUnitTestCaseInsensivity):
    pass


class TestSnapshotMultiUniqueKey(test_various_configs.BaseSnapshotMultiUniqueKey):
    pass


class TestSnapshotNewRecordDbtValidToCurrent(new_record_dbt_valid_to_current.BaseSnapshotNewRecordDbtValidToCurrent):
    pass


class TestStoreTestFailuresAsGeneric(basic.StoreTestFailuresAsGeneric):
    pass
