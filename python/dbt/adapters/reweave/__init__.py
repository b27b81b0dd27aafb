"""The dbt adapter. dbt finds it by this package's name, and its macros in `dbt.include.reweave`."""

from dbt.adapters.base import AdapterPlugin
from dbt.include import reweave

from .adapter import ReweaveAdapter
from .connections import ReweaveCredentials

Plugin = AdapterPlugin(adapter=ReweaveAdapter, credentials=ReweaveCredentials, include_path=reweave.PACKAGE_PATH)
