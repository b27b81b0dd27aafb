{# dbt's own materialization builds snapshots. Without a staging table, each run is one MERGE. #}

{% materialization snapshot, adapter='reweave' %}
  {% set relation = this.incorporate(type='table') %}
  {% set build = reweave_begin(relation, reweave_version()) %}
  {% if not build.is_done %}
    {# The hooks are kept from dbt's materialization, which would give them no lasting ids. #}
    {% set later = post_hooks | list %}
    {% do pre_hooks.clear() %}
    {% do post_hooks.clear() %}
    {% do model.update({'reweave_job_id': build.job_id, 'reweave_spares_rows': build.spares_rows}) %}
    {% do materialization_snapshot_default() %}
    {% do post_hooks.extend(later) %}
  {% endif %}
  {{ return(reweave_finish(build, relation)) }}
{% endmaterialization %}

{# dbt's materialization calls this last before the statement that writes the rows. #}
{% macro get_snapshot_get_time_data_type() %}
  {% do adapter.give_next_job_id(model.get('reweave_job_id')) %}
  {{ return(get_column_schema_from_query('select ' ~ snapshot_get_time() ~ ' as dbt_snapshot_time')[0].dtype) }}
{% endmacro %}

{% macro build_snapshot_staging_table(strategy, sql, target_relation) %}
  {% set changes = snapshot_staging_table(strategy, sql, target_relation) %}
  {# A deletion is stamped with the time of the run. If `updated_at` is a date, the table takes only that time's day. #}
  {% if strategy.hard_deletes in ['invalidate', 'new_record'] %}
    {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
    {% set stamps = [names.dbt_valid_from, names.dbt_valid_to, names.dbt_updated_at] | map('lower') | list %}
    {% set casts = [] %}
    {% set is_deletion = "dbt_change_type = 'delete'" %}
    {% if strategy.hard_deletes == 'new_record' %}
      {% set is_deletion = is_deletion ~ " or dbt_change_type = 'insert' and " ~ names.dbt_is_deleted ~ " = 'True'" %}
    {% endif %}
    {% for column in adapter.get_columns_in_relation(target_relation) if column.name in stamps and column.dtype == 'date' %}
      {% do casts.append('case when %s then cast(%s as date) else %s end as %s' % (is_deletion, column.quoted, column.quoted, column.quoted)) %}
    {% endfor %}
    {% if casts %}
      {% set changes = 'select * replace (' ~ casts | join(', ') ~ ') from ' ~ adapter.subquery(changes) %}
    {% endif %}
  {% endif %}
  {{ return(adapter.subquery('from ' ~ adapter.subquery(changes) ~ ' limit 0' if model.get('reweave_spares_rows') else changes)) }}
{% endmacro %}

{#
  A deleted key may return with its old `updated_at`, and so with the `dbt_scd_id` of a closed row. dbt's would then drop it.
  So the condition that a row is current moves from WHEN MATCHED to ON.
#}
{% macro reweave__snapshot_merge_sql(target, source, insert_cols) %}
  {% set head, when, clauses = default__snapshot_merge_sql(target, source, insert_cols).rpartition('when matched') %}
  {% set is_current, is_change, rest = clauses.partition('and DBT_INTERNAL_SOURCE.dbt_change_type') %}
  {{ return(head ~ is_current ~ when ~ ' ' ~ is_change ~ rest) }}
{% endmacro %}

{% macro reweave__snapshot_get_time() -%}
  cast(now() as timestamp)
{%- endmacro %}

{% macro reweave__snapshot_string_as_time(timestamp) -%}
  cast('{{ timestamp }}' as timestamp)
{%- endmacro %}
